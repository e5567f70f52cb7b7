# Cold nodes commit almost nothing under overload

**Still open. Found by** a model, testing independently. Nodes that have just started and are offered three times their capacity commit almost nothing for about 10 s.
In a later trial, six nodes on three shared cores refused work, recovered under load within 30 s, and passed all checks. One shard changed its leader twice in the first 10 s.

**Cause.** Not traced. The machine was very busy, and a [cold JVM](cold-nodes.md) is slow. No fix was tried.

**Test.** None, since the effect depends on the speed of real processes.
