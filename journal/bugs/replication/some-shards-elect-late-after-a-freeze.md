# Some shards elect a leader late after a machine freezes (open)

**Found by.** `ContainmentTest.aMachineWithPackedLeadersFreezes`, whose one seed failed when the fixes of 0.5.0 changed its schedule. The slowest edit took 1,631 ms against a limit of 1,500.

**It is older than those fixes.** Of eight seeds, four exceed the limit before joint consensus and the lease (9adad284), with up to 1,737 ms, and three after them, with up to 1,755. The others take 1.26 to 1.47 s.

**What the log of seed 1 shows.** The ten shards of the frozen machine got their leaders between 9.45 and 9.93 s, and the freeze began at about 8.3 s. Why the last came half a second after the first is not traced.
A takeover after tens of milliseconds would end the whole wait.

**Test.** It is marked, and plays four seeds. The limit is unchanged, and that assertion now comes last, so the others still count.
