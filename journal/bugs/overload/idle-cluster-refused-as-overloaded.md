# The Java client refused commits to an idle cluster as overloaded

**Found by** a model, testing independently.

**How it showed.** After a burst of 150,000 commits and 15 s of rest, up to 80% of the next 5,000 were refused at once.

**Cause.** `Backlog` changed only with an answer. The last answers of a burst are its latest, so it went on saying that a queue stood.

**Fix.** It forgets the queue when a session hears from its node and has no call under way.

**Cost.** A program that waits for all its commits before it sends more gets a new grace each time, unless a queue stood within the last second.

**Test.** `BacklogTest.aQueueThatHasEmptiedIsForgotten`.
