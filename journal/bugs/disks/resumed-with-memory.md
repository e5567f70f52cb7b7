# A machine that resumes with its memory can lose a commit

**Found by** a model, reading the code.

**How it shows.** A and B hold a commit that C lacks. A goes back to a snapshot with its memory while B is silent. A and C go on without the commit.

**Cause.** The tally in memory, which exposes every other rollback, goes back too.

**Why no node can tell by itself.** A and C are in exactly the state of a run in which A was only paused and B died before the commit. They must go on in that run. Only something outside the machine can tell the two apart, such as a hypervisor's generation id.

**Fix.** The node maps the page of Linux's vmclock device, whose counter the hypervisor changes at each load from a snapshot (`VmGeneration`). It reads it before each packet of a log leaves and before each check of a token, and restarts on a change. The generation is kept beside the tally, and each start compares it, so a snapshot that was taken while the process was down counts too. The tally is emptied and not deleted, since `--trust-disk-after-boot` trusts a missing one. Java's own mapping stops at a file's size, which is 0 for a device, so it calls `mmap`.

**Cost.** One load from memory for each packet, not timed. Each load from a snapshot counts as a boot, also one that lost nothing. A machine without the device stays outside the fault model.

**Test.** `ResumedMachineTest`, on real processes, with a file that is laid out as the page. It has not run under a hypervisor, and no test rolls a process's memory back.
