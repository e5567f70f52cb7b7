# `branch delete '*' -l …` failed if `main` had the label

**Found by** a model, testing independently on real processes.

**How it showed.** The forks were deleted, but the command failed over `main`, and its JSON had no names.

**Cause.** Only the path without labels passed over `main`.

**Fix.** Both do. If `main` is the only match, the refusal stays, since it says why nothing was deleted.

**Test.** `test_review.py::test_a_delete_by_label_passes_over_main`.
