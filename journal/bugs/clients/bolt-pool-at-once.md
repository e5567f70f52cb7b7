# A node dropped all but 256 connections that opened at once

**Found by** a model, testing independently.

**How it showed.** 344 of the 600 sessions of an async driver failed.

**Cause.** Only a quarter of the places could be signing in, and the oldest made way.

**Fix.** One makes way only when all places are taken.

**Cost.** Strangers may hold all free places, until someone needs one.

**Test.** `test_bolt_faults.py`, `test_a_whole_pool_may_connect_before_any_signs_in`.
