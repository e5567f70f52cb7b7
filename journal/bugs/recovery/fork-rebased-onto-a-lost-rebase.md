# A revival left a rebased fork without its parent's work

**Who found it.** A model, testing independently.

**How it showed.** A branch and then its fork were rebased. A revival lost the first rebase and took it back. The fork, on a healthy shard, got no kept stamp, and lacked the parent's work once accepted.

**Cause.** [A rebase is taken back](revival-after-a-rebase.md) only if its own merge is lost, and not if it inherits a lost one.

**Fix.** Open. None was tried yet. The fork's rebase should be taken back too.

**Cost.** None yet.

**Test.** None yet. It was reproduced on real nodes.
