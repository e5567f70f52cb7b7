# No exit code told a script that a set of files was incomplete

**Found by** a model that reviewed the code.

**How it showed.** `sync --apply` exits with 0 when a set waits, so a nightly script reported success. Reading `waiting` was not enough either: a small branch is one file, and nothing waits when that one is lost.

**Cause.** Files may be applied one by one, so the interface fixes that exit code. A chunk knows only its own run.

**Fix.** `--require-complete` exits with 1 if anything waits, or if the files lack a run. The names of an export's files say which set they are of, and how many runs it has.

**Weighed and dropped.** Another exit code by default would break the documented one. A file that lists the set would be passed to `--apply` by a glob, and 0.4.1 would call it damaged. A field in the chunks would need the cluster's version, for a fact that no node uses.

**Cost.** Scripts have to pass the option. It refuses renamed files and those of 0.4.1, after applying them.

**Test.** `CompleteSetsTest`.
