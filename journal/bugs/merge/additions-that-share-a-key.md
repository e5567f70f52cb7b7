# A preference dropped an addition that only shared a key

**Found by** a model, testing independently.

**How it showed.** Both sides removed one link, and each added an unrelated one, with the key that a program gives all its links. Release 0.3.2 merged both. Release 0.4.0 reported a `route` conflict, and a preference dropped one.

**Cause.** When links began to store their tables, any key that both sides had used came to count as a sign of one route.

**Fix.** A link without a table replaces another only if it takes over a key that named just that link, or has a key that imports count.

**Cost.** Two programs that replace a link under a new or shared key get both links again, as with generated keys.

**Test.** `MergeRouteDisputesTest.additionsThatOnlyShareAKeyBothStay` and `soDoThoseWithTheKeyThatAllLinksHave`.
