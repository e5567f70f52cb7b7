# One loop for a commit's attempts

## The problem

The gateway had three nested loops around a commit. The outer one planned it anew, the middle one waited out locks and elections, and the inner one followed splits.
Each caught other kinds of failure, and what one let through was the next one's input. No place said what follows from which failure.

## What was built

An attempt returns an `AttemptOutcome`, and one `switch` in `Committer.commit` acts on it. `CommitPlanner` no longer loops. It is a `CommitSource`, which makes a request and says whether a failure is worth another.
The cluster's own commits have a source of one fixed request, so they use the same loop.

It is meant to change no behaviour, with two exceptions. A commit's expiry is now renewed after a split too. And a lasting failure of the wait for a stamp above all acknowledged ones ends the commit, where `Expired` could have had it planned again.
Ten classes of traps and 30 seeds of the campaign passed. It was not timed by itself.

## The queues

A commit may wait in eight places, and the plan was to delete those that never act. None was deleted. This is from reading them and their tests, and no waits were measured.

| Queue | When it acts |
| --- | --- |
| `StartQueue`, `ShardWindows` | Under [overload](overload.md), of the gateway and of a leader |
| `LaneShares` | One user floods a lane with long requests (`FairnessTest`) |
| `HeapBudget`, `ReplicaRoom` | Large commits, on the gateway and on the replicas (`OverloadTest`) |
| `AddWindows` | Over 256 adds to one entity of a branch with several shards ([containment.md](containment.md)) |
| `WaitingRoom` | A shard has no leader |
| `LockManager` | A lock or lease is held |

A small commit whose leader is on its own lane already skips the windows and the booking of room.
