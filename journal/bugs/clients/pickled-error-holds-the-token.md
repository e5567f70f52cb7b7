# A pickled `OutcomeUnknown` held the token

**Found by** a model that reviewed the defaults.

**Cause.** [So that a pool's parent can resolve it](outcome-from-a-worker.md), the error carried its whole config. Job queues and result stores keep errors without anyone having chosen to.

**Fix.** It carries a digest of the token, and the path of the `client.json` if the token came from one. `resolve()` takes the token with that digest from those that its process has connected with, or else reads the file. With neither it says to connect, and works afterwards.
A pickled `Database` or branch keeps the token: a program passes those on purpose, and a worker on another machine has no file. Python's reprs and Java's `Config.toString` leave the token out already, and Java's exception keeps its question in a transient field.

**Cost.** A parent that never connects, and whose workers pass `token=`, must now connect before it resolves. A process remembers the tokens that it has used until it ends.

**Test.** `test_a_pickled_error_takes_its_token_from_the_receivers_connection`, and the next two.
