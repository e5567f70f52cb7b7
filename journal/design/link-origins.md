# A link stores the tables that list it

**Problem.** A corrected table must remove the links that it no longer lists, and no others. The branch did not record who made a link, so import inferred it: from the key, from the
reach's prop that names the far end, from the link's other props, and from a sample of which columns have links to show. That took six classes and 978 lines, and a merge spotted imports by a
pattern of keys. Each rule had a counterexample, because two histories can leave the same branch. Five were known at the end: two lost a link, and three kept a stale one.

## Options

| Option | What it gives | Why not, or what it costs |
| --- | --- | --- |
| Replace everything of the rows' sources and type | No state | Loses a program's link, and another table's |
| Compare with the previous file | No state in the store | Loses a link that two tables share, and the old file may be gone |
| Remove only what the user names | Always right, and no new format | Every correction that moves a link takes two commands |
| A hidden prop, or part of the key | No new field | Changes digests, or makes two links of one row that two forks imported before and after an upgrade |
| A record of its own beside the link | Survives a program's edit | Every `unlink` would have to remove it too |
| **A field in the link's value, and the user's word where it is absent** | Chosen | 9 bytes in each of a link's two records under the name `links`, and none for other links |

Earlier entries dropped this option because old links would lack the mark, so that no rule could go. That assumed that old links must still be corrected without a question. Once they are
listed for the user instead, all the rules can go.

## Decisions

- **A set of tables, not one owner.** Rows of two tables that name the same ends mean one link. With one owner, either table's correction would take it from the other.
- **Between junctions, the origin names the row too.** Such a link does not touch its reach, and its key may come from a column.
- **The default name comes from the columns of the far ends.** A file's name changes with each edition, and a hash of the header with each new column. The link type alone would make `down` and
  `diversion` one table. All tables of links share `links`, which keeps what `--replace` has always meant for them.
- **A default name can be wrong, so it is questioned.** After a column is renamed, the old links look like another table's, and would stay beside the new ones. So a reach that has only another
  table's links is refused, and so is giving up a link that a second default name holds. We first refused when the second name was added to a link. That stopped two honest tables that agree on a link,
  which had always loaded. Two names that the user gave are never questioned. At first the questions ended once the table had any link of its own, which
  [left stale links](../bugs/import/correction-under-another-name.md).
- **A program's `link` drops the origins.** It is a blind write, and keeping them would cost every commit a read. The link is then in doubt, which is right: it holds a user's work.
- **A row does not adopt a link that lacks origins.** The link may be a program's, or shared with an old table that has not been imported since. Adopting would bring back both losses, one import later.
  `--adopt` lets the user say so once, after an upgrade.
- **Not every link without origins is in doubt.** A table without keys cannot have made one with a generated key. Asking about those would stop every import of a river on which people draw by hand.
  We tried to narrow it further: a reach that has a marked link has been imported since the upgrade. That is unsound, since a user may have edited one of its two channels.
- **Digests and diffs leave origins out.** Otherwise the same table would give other digests before and after the upgrade. Owner hashes cover them, so a sync carries a change of origins alone.
- **A merge joins origins as sets,** and compares props without them, so the same link by hand and by import is no conflict. If a user rewrote the link on one side, it has none afterwards.
  A removed link stays for a table that the other side has added, but [not for its first origins](../bugs/merge/adopted-link-resists-removal.md).
- **A merge settles a route by claims, not by links.** A claim is one origin on one link, and the link lasts while any claim does ([the bugs](../bugs/merge/merge-keeps-a-link-too-many.md)).
- **An export carries origins, and adds none.** Were its links given the name `links`, that name would hold every one of them against its river's corrections.
- **A merge takes a new link for another route if the removed link's table made it.** For links without origins it asks whether both sides used the same key, as old imports did. That also stops
  programs that give all links one key, where both sides replace the same link. Keeping their merges clean would have needed the old pattern of keys, or let two old forks merge into a forked river.

## A wrong guess

We looked for the readers of a link's value by the name of its message. `FrameWriter` walks the bytes instead, and took an origin for a prop, so `links_frame` failed on imported links. The tutorial's
test showed it before any release. `MessagesTest` now covers both readers that walk bytes.

## What it costs

A table of reaches between junctions reads the whole branch if some reach has no link where its props say. That includes new reaches, which used to be spared: the reach may have been deleted
and its link left. An index of links by origin would end that.

These are wall times of imports into one node, which shared four busy cores with the importer and with other work. The files had a million reaches, and the corrections 10 rows, or 2 between junctions.
All but the last row are single runs.

| Import | 0.3.2 | With origins |
| --- | --- | --- |
| River: first, repeated, corrected | 56 s, 68 s, 1.9 s | 51 s, 61 s, 2.6 s |
| Between junctions: first, repeated | 57 s, 164 s | 59 s, 131 s |
| Between junctions: a correction with a new reach | 1.9 to 2.2 s | 29 to 31 s at first, now 21 to 23 s |

The last gain came from two changes, which were measured only together: 32 threads read the links, and a Bloom filter of the reaches that are sought keeps the other links out of the sort. The rest needs the index.

A link of a release before 0.3.0 is known by a key that hashes its props. If a program has changed those, it cannot be told from a key that an old client generated, so [both are in doubt](../bugs/import/edited-link-with-a-hashed-key.md).
