# One read could keep a shard from going back to rest

**Found by** `RestTest.readsStayFreshWithoutEntries`, on one seed of twelve, before any release.

**How it showed.** After its entry of the full minute, an idle shard logged an entry for nearly every weak read: 13 in four seconds.

**Cause.** Ceilings had been shortened to 200 ms, and a group rests again only 250 to 500 ms after its last entry. A read in between needed another entry, and steady reads then kept the shard awake.

**Fix.** The entry before a rest has a ceiling that is 500 ms longer.

**Cost.** If the leader fails within that time, its successor begins up to 500 ms further ahead of the clock.
