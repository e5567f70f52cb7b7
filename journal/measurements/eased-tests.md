# Fault tests that had been eased

[The review of changed tests](changed-tests.md) left these weaker than they had been, or than they looked. No second model has read these replacements yet.

## Torture's overtime

A run that had not met its floors got five more minutes, so a store that stalled for minutes passed. Now `Allowance` measures every second what share of a core a busy thread gets, and counts time at that rate.
On an idle machine the floors must again be met within `--seconds`, and on one that gives a quarter of a core within four times that. The measurement costs a tenth of a core. A slow disk earns no overtime, and on a crowded machine a stall can still hide in it.

Counting quick refusals in a row was considered and not built, since a client that sheds load on a crowded machine refuses quickly too.

## The campaign's operator

It ran `retire --lost` whenever `status` asked. It now does so only while another node's seal is broken, as after a boot. Any other wait is left alone, and fails the run. 80 seeds pass.

## Three times the capacity

The old test took the capacity from the cost at half load, so its warm nodes were never overloaded. `warmNodesAreOfferedThriceWhatTheyCanCommit` offers three times the 920 to 955 commits a second that they were seen to serve.
It keeps the old demands: 80% of that rate, and the usual p99 from 5 s after the end. Three of four seeds miss one, so it is marked as a known issue. No fix has been tried, since it concerns speed alone.

| Commits a second in the overload | Packets for each | The edits' p99 afterwards, in ms |
| --- | --- | --- |
| 1,157 | 5.9 | 38 |
| 1,111 | 7.3 | 640 |
| 937 | 9.0 | 1,007 |
| 721 | 10.3 | 3,739 |

## A client that is suspended with its node

The former demand [cannot be met](../bugs/transactions/suspended-together.md), and its marked test has been deleted.

## Torture beside the benchmark

With `--shared`, studies merge into `main` again. `--disconnected` excuses every stale read that admits its age, so `whole-test run` now looks in the history for any outside the faults.

One run of 180 s on four nodes and five shared cores made 14 merges into `main`, and broke no promise. All its 306 stale reads fell within the faults. The benchmark had refusals outside them too, but the cores were overloaded, so the run does not tell whether the merges caused any.
It also showed that `promises --shared` could not pass: one forgery needs a backup, and that option takes none. The forgery now goes with the restores.

Torture still starts late, since garbage is deferred beside it. That short run collected none.
