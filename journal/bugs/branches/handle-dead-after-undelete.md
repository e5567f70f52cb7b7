# The deleting client's handle stayed dead after an undeletion

**Found by.** A model, testing independently.

**How it showed.** A program deleted a branch, and an operator brought it back. The program's handle went on raising `NotFound`.

**Cause.** Each client noted its own deletions, from a time when nodes heard of them late, and only its own look-up cleared the note.

**Fix.** The note is gone. A deletion returns only when the branch's replicas know of it.

**Cost.** A call through a deleted branch's handle goes to a node.

**Tests.** `test_names.py`, `JavaClientTest.aHandleWorksAgainOnceItsBranchIsBackThoughNobodyLookedItUp`.
