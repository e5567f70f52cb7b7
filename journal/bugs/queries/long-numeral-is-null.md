# toFloat of a long numeral was null

**Found by** a model, reading the code.

**How it showed.** A numeral of over 1,100 characters, or with five digits in its exponent, converted to null.

**Cause.** A cap against quadratic parsing was part of the test for being a numeral.

**Fix.** Doubles are parsed at any length. An integer is first sized as a double, and refused by name if it needs exact parsing past the cap.

**Cost.** None.

**Test.** `ExpressionsTest.aLongNumeralIsStillANumber`.
