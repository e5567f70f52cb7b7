# Seeds on new disks founded a second cluster

Found by a model, testing independently. With `--founders` left in place and the other nodes still down, an empty cluster served at the same addresses under the same token.

**Cause.** To the seeds it looked exactly like the first start.

**Fix.** A node notes outside its folder that its address and certificate have been in a cluster, and then founds none.

**Cost.** Starting anew with the same certificates takes deleting that note. Machines that are reinstalled whole lose it, so the advice to take `--founders` out stays.

**Test.** `MachineNotesTest`.
