# What tags kept stopped counting at a rebase

**Found by** a model, testing independently.

**How it showed.** Eight rounds of writing 5 MB, tagging and rebasing counted as 6 MB, though the tags kept 40.

**Cause.** The count followed only parents, and a replaced branch is nobody's parent.

**Fix.** It also follows the replaced branches that hold a tag.

**Cost.** A branch that is tagged and then rebased counts twice, as it is stored twice.

**Test.** `StoredBytesTest`.
