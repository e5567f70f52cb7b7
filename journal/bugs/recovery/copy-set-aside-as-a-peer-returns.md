# A copy of the store was set aside just as the silent peer returned

**Found by** `LastCopyTest.aReplacedNodeThatReturnsWhileAPeerRestartsSetsNothingAside`, on one seed of four, once other changes had shifted its timing.

**How it showed.** A replaced node was waiting for a silent former peer before it erased its replicas. A tenth of a second after that peer's return it set a copy of its store aside, which takes room until an operator deletes it. Nothing was lost.

**Cause.** The survey that saw the peer again also sent a shard back to the node. Its old replica was then in the way, and it went by a farewell from before the return.

**Fix.** A replica that is in the way is set aside only after a farewell that began since.

**Cost.** If the peer is still silent, the new replica starts up to two farewells later.
