# A retired node's key stays that of a member

**Found by** a model, reading the code.

**How it shows.** A retired node goes on receiving the catalog, and its key would let any program act as a node.

**Cause.** Peers check only that the cluster's authority signed a certificate, and certificates do not expire.

**Fix.** Each node puts the serial number of its certificate into its row of the catalog, again after each reload. Once all nodes of a host have retired, and have stopped or are absent, every node refuses that certificate (`RetiredKeys`): when it accepts a connection, when it has dialled one, and for each frame on those that are open. A row that a new machine takes over keeps the former number.

**What would not have worked.** Refusing the retired address, since a key's holder can claim any. Refusing only in the acceptor, since surveys dial retired nodes, and a connection carries frames both ways. And refusing in silence: an honest node that was retired while cut off would then never hear the catalog again, and serve old tokens and snapshots for good. So it is sent a notice, and turns its clients away.

**What the first version broke.** A model that tested it on real processes found four things. Lost nodes that were retired after a revival and then returned heard only that they were shut out, and ran on as a second cluster, which even welcomed a new node. They now set their data aside if the notice lists a revival that they lack. A node in service believed the notice of a peer with an old catalog, so a notice now has that catalog's version. A stopping node was shut out before its sign-off was answered, so a key is refused half a second later. And nobody said why a new address with that key was refused, so the refusing node logs it. `ShutOutNodesTest` has the first two.

The same model found a deadlock. A node that had missed `retire --cancel` refused the returned host, which was its only way to a newer catalog. I first kept that as the fix's price, until the model showed that a `revive` from that node then lost a commit. So in 0.4.1 a node shut a key out only while its copy of the catalog was under 30 s old, and a thief who got in during an outage could stay. `ShutOutNodesTest.andTheTwoMakeAMajority` shows that rule, which still holds until `upgrade finish`.

**Made final.** The deadlock came from taking a key back, so that is now refused. The catalog's leader records each such key in a table that only grows, and so any copy, however old, is right to refuse what it lists. Dropping the 30 s alone would not have done: the set was worked out from the nodes' rows, and a new node on the same host made the old key good again. A node that returns with a new key also stops counting as absent in the same change, or that key would be retired within a second.

**Cost.** A look at a set for each frame, not timed. A host that comes back needs a new certificate. A node of release 0.4.0 ignores the new fields, and refuses nobody.

**Limits.** A retired node that still runs stays a member, since it may hold clients' transactions and must sign off. A host whose nodes never ran this release has no number on record.
Shutting it out at its retirement would end those transactions and `retire --cancel`, and all nodes of a host share one key. So it would take a command of its own. `ShutOutNodesTest.aRetiredNodeThatRefusesToStopIsShutOut` is marked as expected to fail.

**Clients.** They check only the authority and the host's name, and kept every address that they had learned. The plan to tell them the serial numbers was put off twice, since Python's gRPC library has no hook to look at a certificate before a call sends its token.
The way out was to see that a stolen key passes the check of names only at its own host's address. So nodes now name the shut-out addresses, and both clients refuse to dial those. The list carries the catalog's version,
since a node with an old catalog must not clear it, while a host that returns with a new key must drop out of it. It goes once to each session and again when it changes, and a cluster that has shut out no key sends nothing.
A program whose `client.json` still lists the host, and which dials it first, has heard nothing yet. No message can reach it in time, so that is a stated limit.
`RetiredKeyTest.aClientThatHasHeardFromTheClusterSendsItsTokenToNoKeyThatIsShutOut` had been marked as failing, and Python's `test_a_node_that_is_shut_out_gets_no_token_until_a_later_list_lacks_it` has the versions.

**Test.** `RetiredKeyTest` on real processes, and `TransportTest.aRetiredKeyNeitherSendsNorReceivesButIsToldSo`. In `ShutOutNodesTest`, `onceItHasStoppedNeitherACancelNorAnOutageOfTheCatalogLetsTheKeyIn` and `aKeyStaysInServiceWhileItsRetiredNodeRuns`.

**A gap in that fix**, found by a model in review: `resolve` on a closed client makes a new one, which did not know the list and followed the branch's last route. It now inherits the list, in Python also through a pickle (`OutcomesTest.aCommitIsNotResolvedThroughANodeThatIsShutOut`, `test_a_closed_client_still_knows_who_is_shut_out`).
