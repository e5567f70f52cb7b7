# Tests that failed by chance

In each of these the system was right, and the test had not staged what it assumed.

| Test | How often | Cause | Replacement |
| --- | --- | --- | --- |
| `IndexRightsTest.aRevokedToken…` | 34 of 100 seeds | The admin used any node, also the one that the test cut off. The token was then still good when the command ran. | The admin uses the catalog's leader. The test also asserts that the leader knows of the revocation and the far node does not. 200 seeds pass. |
| `LastCopyTest.aDiskThatHasLostWrites…` | 2 of 100 seeds | It demanded that `status` asks for `retire --lost`. But an old disk that no witness finds out just catches up, and the cluster was healthy. | `status` must ask if the node has set its data aside, and must not otherwise. All data must be there either way. 200 seeds pass. |
| `LostChangeTest` | Twice on a saturated machine | The client retried until a real timeout of 3 s. If that ended during a try, the outcome was rightly unknown. | Each failure takes a minute on a clock that the test gives the client, so the tries end after exactly ten. |
| `TransportTest.framesOfAnySize…` | Once on a saturated machine | The kernel drops a connection whose receiver reads nothing for 2 s. A new test shows that with the same large frame. That this befell the failed run is likely, but was not recorded. | Its peers allow 60 s, as do those of the test that fills its sockets. The assertions are the same. A handshake must still end within 10 s. |
| `TortureTest.everyPromiseIsTested…` | Once, in a run of its command | No pipeline that committed had read its own edit, so one forgery had no event to start from. | If such a case is missing after the faults, pipelines go on until there is one. |

The first guess for `LostChangeTest` had been the time for loading classes. Connecting beforehand did not help, since the race is at the end of the timeout.

## One that was traced later

The first `put` of `ArchiveIT` once ran into its timeout of 10 s on a saturated machine. For a while the test repeated such a command, up to ten times. [The client's own start-up](../bugs/commands/start-up-counts-against-the-first-call.md) counted against that timeout.

`OutcomesTest.everyStreamKnowsTheNodesThatOneHasHeardOf` once saw 17 of 20 commits on the second node. By reading, the scripted first node had served the others: a listener that is closed while a thread waits in `accept` can still take one connection. `SharedPort` now closes that one.
