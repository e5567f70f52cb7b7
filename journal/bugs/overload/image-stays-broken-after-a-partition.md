# An image stayed broken for a minute after a partition

**How it showed.** In the samples of the second [whole test](../../measurements/whole-test-full.md), while looking for what a miss costs. From the cut until about 50 s after the heal, 15,000 reads of entities and 30,000 of lists a second went to the shards,
against 2,000 and 100 before. The logs had three keepers of the image of entities and four of the links, each repairing or moving parts by scans of `main`. The holders grew from 56 to 89. No answer was wrong.

**Cause.** Three, which all come from taking a silent node for a dead one.

1. A keeper forgot a holder after 4 s of silence. The holder came back with its part and a lease of 45 s, but the keeper went on with a paced scan, which took 56 s for entities and 79 for links.
2. Holders behind the cut tried the four keepers in turn, again and again. At the heal those calls reached all of them at once, and each that had no image took the live one over.
3. A stand-in hands its image back once the first keeper has a whole one, but not while it worked. It was repairing the parts that it had never reached, and gateways stay with it for as long as it has an image.

**Fix.**

1. The keeper remembers the silent holder and asks it every second. Once it answers, it is sent the marks of all windows and serves again, which ends the refill.
   Not while the roster is being gathered: only the scan would list that part's entities, and a roster without them denies that they exist.
2. A stand-in passes the call on to the keepers above it, and takes over only if none answers.
3. It hands back even while it works.

At first a keeper that had been cut off found its own image the fullest, adopted nothing, and began to scan before its holders were back. `anImageOutlastsItsKeeperAndReturnsToItWithoutAScan` caught that on 5 seeds of 30. It now asks them first.

**Cost.** Taking over from a silent keeper takes 1.5 s longer. A holder that has really died is still replaced by the slow scan.

**Test.** In `PreparedImageTest`, with scans that never end: `anImageIsWholeSoonAfterAPartitionWithoutAScanOrFurtherKeepers` and `aHolderThatComesBackIsFirstToldOfTheChangesThatItHasMissed`. Both failed before. It has not run across machines.
