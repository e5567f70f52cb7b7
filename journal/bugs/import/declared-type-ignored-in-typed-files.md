# A declared type is ignored in Parquet and JSON

**Found by** a model, testing independently.

**How it showed.** `--rename gates=gates:int` stored 4.0 from a pandas column with a gap. Text stayed text under `:double`, and a field of `props` got the name `x:double`.

**Cause.** Typed cells were converted only from integers to doubles, and a declared column is not fitted to the branch either.

**Fix.** Every value of a declared column is converted exactly, or refused. Bytes and lists of ends stay as they were, since refusing them broke files that had loaded. A new name in `props` is parsed like any other.

**Test.** `NumberSpellingsTest.aDeclaredTypeHoldsInJsonToo`.
