# Rules refused a merge for taking long

**Found by** a model, testing independently on real processes.

**How it showed.** With a retention of 2 s, a merge of 200,000 entities was refused by every rule: "stamp … is past retention". An evaluation of over two minutes was a known refusal too.

**Cause.** The job had leased its stamp, but each rule began a transaction at it as a user would, and users are held to retention. All rules shared one deadline of two minutes.

**Fix.** The cluster's own transactions read a leased stamp down to the horizon, which the lease holds. A large merge's rules run for as long as the job lasts, up to a day.

**Cost.** A hopeless rule now occupies its target's merges until somebody cancels the job, and so does a shard that is lost during the evaluation.

**Test.** `RulesTest.aMergeThatOutlastsRetentionIsJudgedAllTheSame`.
