# An old reach kept both links if its props named neither

**Found by** a model, reading the code.

**How it shows.** A reach between junctions was imported before 0.4.0. A program changes the props that named its ends, and two branches give it different upper junctions without a new import. Their merge keeps both links.

**Cause.** Such a link stores no table, so [only those props](merge-keeps-a-link-too-many.md) tie it to its reach.

**What was weighed.** The key alone could stand for the reach, wherever it is an entity's id. But keys such as `0` are ids too, and a preference would then [drop unrelated links](additions-that-share-a-key.md).

**Fix.** `MovedLinks` asks for more. Both sides have removed the one link, no other link at its ends had its key, and each side has added just one link of that type and key at one of those ends. That is a `route` conflict.

**What failed.** I first took a new link anywhere in the graph. A model that tested it showed two unrelated links with the key `1`, beside an entity `1`, of which a preference dropped one.

**Where a side moves both ends,** or the reach's id is `0`, the three snapshots are record for record those of that unrelated case. No result is right for both, and the merge used to keep both links in silence. It now lists an `unsure` conflict, and either preference keeps both.
To spare links under shared keys, the key must be an entity's id, each side must have removed and added just one link with it, and no other link at the ends of the three may have it.

**Cost.** A merge that meets a link whose key is an entity's id reads the source's changed links once more. If both sides have removed such a link, it reads both sides' again.

**Test.** `MergeRouteDisputesTest.reachWithoutATableKeepsOneLinkThoughItsPropsNameOtherEnds`, and the four after it.
