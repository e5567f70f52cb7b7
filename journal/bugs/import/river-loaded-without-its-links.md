# A river that was loaded by files appeared without its links

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** With `--replace-all`, or beside a row for `root`, 60,000 reaches appeared at the load's stamp and their links in 30 commits afterwards.

**Cause.** The plan keeps a reach's links in one commit with its props as soon as any entity of the files exists, and `root` counted as one. The load takes only the plain new links.

**Fix.** A branch with nothing but `root` counts as a first import.

**Cost.** One short scan when exactly one of the files' entities exists. A row for `root` itself is still a commit after the load.

**Test.** `ImportByFilesTest.riverAppearsWithItsLinksAlsoIfItReplacesAll`, which failed first.
