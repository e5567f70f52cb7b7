# `--replace` with a file of links that has no bytes removes all links of the listed entities

**Found by** a model, testing independently.

**How it showed.** A job that failed left an empty file. The nightly import succeeded, with a note, and the table's links were gone.

**Cause.** Only `--replace-all` refused such a file. But with a file of entities, `--replace` reaches just as far.

**Fix.** It refuses it too in that case. A header alone still says that there are no links.

**Test.** `SparseRowsTest.aFileOfLinksWithoutAByteReplacesNothing`.
