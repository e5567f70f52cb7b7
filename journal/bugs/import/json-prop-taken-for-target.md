# A JSON row without `target` took its prop `to` for it

**Found by** a model, testing independently, as a lead. A test then confirmed it.

**How it showed.** A year under `to` became the end of a link.

**Cause.** Each set of fields chose its ends by itself.

**Fix.** A file is refused if its rows differ in the name of just one end. Rows with `from` and `to` may still stand beside rows with `source` and `target`.

**Cost.** Such a file needs `--target-column`. The rows of other files are not compared.

**Test.** `MeantColumnsTest.aJsonRowWithoutATargetDoesNotTakeItsPropForOne`.
