# toIntegerOrNull failed on a large number

**Found by** a model, testing independently.

**How it showed.** One code of 23 digits failed the whole query.

**Cause.** All three forms shared a conversion that throws.

**Fix.** The forms with `OrNull` and `List` give null.

**Cost.** None.

**Test.** `ExpressionsTest.theLenientConversionsGiveNullForWhatDoesNotFit`.
