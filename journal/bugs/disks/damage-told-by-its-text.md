# A file that did not open halted its node at every start

**Found by** a model, testing independently, in two forms: a missing file of content on a machine with German messages, and a table of records whose `open` gave EIO.

**Cause.** For RocksDB's files, `Damage` matched the English texts of `strerror`, which the C library translates. For the files that Java opens it knew only `NoSuchFileException`, since Java has no class for the other errors. `CURRENT` and the log's segments had the same gap.

**Fix.** One test for all of them, `Damage.isUnreadable`, which tries the file. It is damaged if it cannot be opened and read, for another reason than rights, while its folder does open. A lack of descriptors or memory fails the folder too. The file is tried before and after the folder, lest a shortage that has just ended be blamed on it. Only RocksDB's own words, which are never translated, are still matched, for the kind of call and the file's name.

**Weighed and dropped.** To set the C locale for messages would keep a list of texts, and do nothing for Java's errors. To call `open` natively would give the error's number, but needs a table of numbers.

**Cost.** An error that has passed by the time of the try halts the node once. A repair opens each file of the store, where it asked for its size.

**Test.** `DamageTest`, with a link to itself for the file that does not open.
