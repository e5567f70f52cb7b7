# A purge left copies of a rebased branch

**Who found it.** A model, testing independently.

**How it showed.** Of 190 MB, 104 were still stored 70 s after the purge.

**Cause.** A draft that a rebase dropped was not of the branch's line, so the purge missed it. And the replaced branch was still a merge's base when the purge's one burial ran. The next burial waited for the horizon to rise.

**Fix.** A draft joins the line when it is dropped. Releasing a merge base on a purged branch calls for another burial, whether a rebase or an ordinary merge had pinned it.

That still took up to 90 s, since bases were released only once a minute. Each purge now has them released within a second. The stricter test then showed a third cause: a purge counted only once the horizon had passed it, and a new cluster has none in its first seconds.

**Cost.** One pass over the catalog's pins after a purge, at most once a second. A dropped draft now has `rebased_from`, which is no new field. Drafts that release 0.4.0 dropped still stay for a retention.

**Other ways.** A draft could join the line when it is made. A purge could then erase it under a rebase that still runs.

**Test.** `PurgeAfterRebaseTest`. It allows 10 s.
