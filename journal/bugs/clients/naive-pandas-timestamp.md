# A `pandas.Timestamp` without a zone raised `TypeError`

**Found by** a model, testing independently.

**How it showed.** In `stamp_of` and every `at=`.

**Cause.** pandas overrides `astimezone`, and refuses a time without a zone.

**Fix.** The value becomes a plain `datetime` first. `NaT` is `InvalidArgument`.

**Cost.** None.

**Test.** `test_a_pandas_time_without_a_zone_is_local_time`.
