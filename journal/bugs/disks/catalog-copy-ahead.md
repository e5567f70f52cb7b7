# A copy of the catalog stayed wrong until the catalog had overtaken it

**Found by** a model, reading the code.

**How it showed.** In the simulation, the catalog's disks went back by 100 forks while a fourth node was cut off. Back in touch, that node listed the 100 branches and lacked a new one, even after a refresh.

**Cause.** A copy takes only versions above its own. [The earlier fix](catalog-copy-parts.md) put the cost at one change, but it was as many changes as the catalog had forgotten.

**Fix.** A copy that finds the leader behind it, or at its version with other rows, sends amendments that change nothing until the catalog has passed it. It then gets all rows. A refresh succeeds only after that.

**What did not work.** Letting the copy go back was rejected on paper. Caches and tickets go by the version, and a leader that has just been replaced may rightly be behind. A needless empty amendment harms nothing.

**Cost.** One round of the catalog's log for each forgotten version, once. In a cluster of over 32 nodes, one that is fed by a relay notices at its next refresh.

**Test.** `PartedCopyTest`.
