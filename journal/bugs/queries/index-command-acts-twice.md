# An index command whose reply was lost reported an error

**Found by** a model, testing independently.

**How it showed.** `CREATE INDEX` said that the index, which it had just made, exists already.

**Cause.** Clients send a query again if it has no answer, since nothing is committed before the commit. This command acted at once.

**Fix.** The node now hands the change back to our clients, and they send it as any other change to the catalog: with an id and a ticket, and `OutcomeUnknown` if nobody can tell. Earlier clients, and [at first Bolt](bolt-repeats-an-index-command.md), get the former way, through the same code.

**What did not work.** An id on every query would make repeats act once. But if all of them are lost, the client cannot know that its text was a change, and would still say `Unavailable`.

**Cost.** Two more round trips for each command, and a new call, from cluster version 2.

**Test.** `test_queries.py`, `test_an_index_command_whose_reply_is_lost_acts_once`.
