# `--update` and `--add` removed the other channels of a reach

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A reach split into two channels. A file with only the changed channel's row and `--update`, or only a new channel's row and `--add`, removed the others and exited with 0.

**Cause.** A river's rows stand for all the links of their reach, whatever the option. Those two options promise a file that has only some rows.

**Fix.** With either option, a reach that would end up with fewer channels is refused.

**Cost.** A file that removes a channel and needs one of those options for another row has to be cut in two.

**Weighed and dropped.** Keeping the other channels would leave the reach's prop naming only some of them. Never moving a link under `--add` would leave no way to correct a river that needs `--add` for a canal, so a row that names another end still moves its link, and the option's help now says so.

**Test.** `DoubtfulLinksTest.aFileOfOnlySomeRowsRemovesNoChannel`.
