# Starting afresh without an operator

> Partly replaced. Damage to a store now costs [only the replicas that it hits](damage-and-full-disks.md). A node still starts afresh if its log is damaged or old.

## The problem

A running node can learn that its data is useless: a checksum fails, or its peers remember more of
it than its disk does. It must then drop everything and refill, with nobody watching. A local
cluster has no supervisor that would start it again.

## Options

- **Exit, and leave it to a supervisor.** Right under systemd, but `up` would leave a dead node.
- **Wind down and start again inside the JVM.** The Raft library keeps static state, and closing
  RocksDB while a lane still holds a cursor crashes the process. It would also be the least tested
  path in the node, run at the worst time.
- **A parent process that restarts its child.** Twice the processes, and the pid that a user kills
  or pauses is then the wrong one.
- **`execv` of the same command line.** Chosen. The pid stays, the kernel frees everything, and
  what follows is an ordinary start.

The node first syncs a mark into its data folder. The next start, however it comes about, renames
that folder, with store and log in it, in one step. Nothing is deleted, since it could be the last
copy of something. A node with data set aside never founds a cluster.
