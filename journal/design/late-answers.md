# A leader whose followers answer late

> Replaced. This tunes SOFAJRaft, which [a consensus of our own](consensus.md) has replaced.

**Problem.** On a host with a load of 90 and one node of three down, leaders changed for 20 s, from
term 8 to 15, although both other nodes ran. Each stepped down with "Majority of the group dies". The
library counts a follower as alive only if a request sent within the last 0.9 s has been answered, and
gives up on a heartbeat after 0.5 s. The successor runs on the same starved machine.

**Options.** These were weighed from the library's source, and not timed.

- A lease of 3 s for every leader. A leader that is cut off would then take commits for three times as
  long, and each ends as an unknown outcome instead of a plain refusal.
- A longer election timeout. Every failover would be slower, and the aim for that is 2 s.
- A lease of 3 s only while anything at all, a late reply included, has come from a majority within the
  last 0.9 s. Chosen: a leader that hears nothing steps down as soon as before.

No read depends on the lease, so its length cannot make an answer wrong.

**Not known.** The starved run was not repeated. If its followers were silent for over 0.9 s rather
than late, this does not help.
