# Bolt ended a steady reader after a minute

**Found by** a model, testing independently.

**How it showed.** A program that pulled rows every few seconds got `TransactionNotFound` after the first page.

**Cause.** The session was renewed only after 10 s of silence, and a pull from a page in hand did not reach it.

**Fix.** `Pulse` renews it whatever the other threads do. It ends a connection whose driver has neither asked nor read for ten minutes.

**Cost.** None.

**Test.** `test_scenarios.py`, `test_long_queries_and_slow_readers_outlast_the_lease`.
