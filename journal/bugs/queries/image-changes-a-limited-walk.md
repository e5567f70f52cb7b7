# An image changed what a limited walk returned

**Found by** a model, testing independently.

**How it showed.** On a fork that nobody wrote, `traverse` with a limit of 16 gave other entities once `main` had an image. One entity on the way had 20 parallel links.

**Cause.** When a page ended within an entity's links, the walk put the rest off until the end of the level. So its order depended on where pages end. A shard cuts a page at the number of ids still wanted, while an image gives the whole list, with parallel links folded. The tests compared only the depths of what was found.

**Fix.** A walk follows all links of an entity before any of the next one's. Pages that were read behind an unfinished entity wait for their turn, on the walk's memory account. Cutting the image's pages as a shard does would not have been enough, since a full reply or a fork's tombstones also move a page's end.

**Cost.** Entities whose links need a second page now get it one after another, and no longer in one round. A walk holds up to 1 MiB and one reply of waiting pages. Neither was measured.

**Test.** `WalkOrderTest`.
