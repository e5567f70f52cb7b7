# `--replace` removes the prop of an ignored field that lies in an object

**Found by** a model, testing independently. Release 0.4.0 has it too.

**How it showed.** `--ignore-column properties.note` was meant to spare the notes that users had edited. They were all removed.

**Cause.** An object has a say on every prop under its name, so that a field which has left it goes. An ignored field looked like one that had left.

**Fix.** The first reading notes what the options leave out, and a table has no say on those props, nor on any under them.

**Test.** `SparseRowsTest.anIgnoredFieldOfAnObjectKeepsItsProp`.
