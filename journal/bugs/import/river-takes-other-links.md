# A river table took other tables' links and users' props for its own

**Found by** a model, testing independently.

**How it showed.** Importing an unchanged river table again, with no option, removed a link that another table had loaded between the same ends, and a link's prop that was named as a column of the reach. A row whose `to` prop had been corrected beforehand left its old link beside the new one.

**Cause.** Every imported link to the end that the reach's prop named counted as the row's own, of any type if the table had a column of types, and lost its "copies" whatever its key.

**Fix.** `RiverEnd` looks at all links between the two ends together. If the row's link stands there, no other is its own. Otherwise its own is the one of the files' types, or the only one; several are refused. A change of type needs `--update` or `--replace`, and is one commit. A row with a key means the link with that key. A link has copies if its key is a hash, or if a prop that equals the reach's would go stale. A new link beside one that the prop does not account for is refused.

**Cost.** Copies that release 0.2.0 made stay until their reach changes. Each river row sorts its link's ends once more. Some doubtful corrections are refused that passed with a note.

**Tried, or weighed and dropped.** Taking only links with hashed keys for old ones failed `CorrectionTest`: release 0.2.0 gave a river's links the key `0`, with the copies. A model that tested the first fix showed that several shared names prove no copy either, that keys were not compared, and that a channel beside another to the same reach stayed. It also showed a typed row taking the only link between its ends, which was another table's, and the wrong one of an earlier release's parallel links being moved.

A further test showed three more: a parallel link counted as the table's for one shared column, and a keyed link stayed when its sibling moved or its column was left out. A parallel link that had only the table's link columns still counted as its own, until [such guesses became refusals](river-row-without-its-prop.md).

**Test.** `OtherLinksTest`.
