# Handing N scenarios to workers cost N squared

**How it showed.** With 3,000 scenarios that the driver had written, each task was 60 kB, and a `map` over them took 33 s of Python's time in place of 7.

**Cause.** A pickled branch contained its database, which since [an earlier fix](worker-misses-senders-commit.md) carries the last stamp of every branch.

**Fix.** A branch carries its own stamp alone. A pickled `Database` still carries all, since its receiver can read any branch.

**Test.** `test_a_pickled_branch_has_its_own_last_stamp_and_no_other`.
