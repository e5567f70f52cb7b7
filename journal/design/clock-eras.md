# The age of a weak read after the clock was set back

## The problem

Three nodes were down for 10 s, and two restarted, one with a clock 10 to 15 s slow. In 9 of 300 seeds a weak read then lacked a commit from
before the outage, and gave its age as 50 ms. The age is the clock less the snapshot's stamp, and the clock had skipped less than the outage lasted.
An earlier patch (79f4ee9) waited for the catalog's first answer. But the restarted nodes were the catalog's majority, so it knew no better.

No node can learn how long it was down. So the age of a commit from before the stop is unknown, and a read that claims to be recent must hold all of them.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Store an upper bound on the time, and restart above it, as timestamp oracles do | Every quick restart would put the clock seconds ahead, and no shard could commit while the bound cannot be renewed. Today shards go on without the catalog. |
| Start at the highest stamp in the panel's logs | Exact up to five nodes. Beyond, other shards may have run for longer. |
| A restarted replica serves nothing until it has caught up | It misses a replica that was only frozen, and that a restarted node asks. |
| A node asks each shard's leader before its first weak read there | The answer comes after a snapshot that was taken on another shard, so it is always newer and tells nothing. |
| **Name each unbroken run of the clock, and log the name** | Chosen. |

The name, the era, spreads with the time itself. A leader logs it when it changes, and the shard keeps it with a bound on all earlier stamps. A reply names
the era if what was read is unchanged up to that bound. The reader compares it with its own. A single node's restart, a split and a move change nothing, and a commit carries no
further byte. The wait for the catalog is gone.

A clock that was set back also left the shards' stamps in its future, so a read at the present time missed commits. A leader that enters an era now tells
the clock its ceiling, and the panel leaps there if that is over 2 s ahead. Only stamps from another era can move the clock, so one bad node still cannot drag a running cluster.

## What failed

The first version refused weak reads in 4 of 130 seeds of `ModelTest`, a quarter of a second after founding. Three things were changed together, and their
shares were not measured. Founders that start at one instant each began an era, so now one goes first. The bound was the entry's own stamp, which can lie above a snapshot that lacks nothing,
so now it is the former ceiling if that is lower. And a first read now takes a new snapshot instead of failing.

A commit on two shards takes the higher of their stamps, which may be above one shard's bound. Its decision therefore raises the bound.

Fresh seeds showed two more faults, once in 48 each. A node outside the panel heard of a leap 1.6 s late, so nodes now ask four times as often in a young era.
And until the catalog is replayed, the clock can trail by all that the store had not flushed, so a client's true stamp was refused as invalid. That refusal now needs the catalog's answer, and is `Unavailable` before.

One seed in a further hundred had two starts at once on seven nodes. A node off the panel began an era 8 s ahead, took a weak snapshot, and 70 ms later went back to the panel's era.
That read pushed three shards 5.7 s ahead of the clock, where a weak read's age allows for 3 s. A node that steps back now tells the panel the time that it had reached.
At first it did so only on going to an older era. One seed in 400 then showed the same on going to a newer one, from the era of a node that had been frozen.

## What it costs

After a full stop, weak reads wait for each shard's first entry in the new era: up to a second on an idle shard. A weak transaction that is open on a surviving node when the era
changes is refused at its next read. A shard whose leader is cut off from the whole panel at that moment serves no weak reads to the others until it is back.

## A suspended machine

A machine that was suspended together with its monotonic clock saw no break. Until it next heard the panel it took its own replicas for recent, and
with one other node answering it kept its own time, as the lower of two. The wall clock shows the break, so each weak snapshot now compares the two clocks.
A wall clock that was merely set looks the same, and costs one round trip. A new era was not used, since one wild clock would then end every open weak transaction of the cluster.

If both clocks stand still, nothing on the machine can tell. Only a round trip for each weak read would, which is a strong read.

## A time of day after an election

After any election, whatever the clocks, a shard's stamps run up to 1.5 s ahead, and after a restart up to 2 s. A read at a time within that stretch missed commits made just before it.

| Option | Verdict |
| --- | --- |
| Hold each commit until the clock reaches its stamp | Exact, but every handover and failover would stall commits for up to 1.5 s. Not built. |
| Add 2 s to the time | It takes in the very commit that the user wants to go back before. Not built. |
| **Note in the journal when such entries were made** | Chosen. It costs nothing while stamps are on time. |

Prepares are noted, and not decisions, which are logged after the client has its answer. Two clients on two shards can leave stamps in the opposite order of
time. No snapshot is then right, and the time is refused. One client's stamps always rise, so its own history is never refused.

## A time of day near a jump

The catalog learns of a jump some seconds late, and used to give a time in between the earlier of its two stamps. It now records the stretch that is in doubt, and refuses it.
The test for this also showed that times are off by up to half a second while the cluster clock drifts after a jump, since smaller differences were not recorded.

A smaller step alone would not do: a day's drift is 40,000 steps of 20 ms, in a row that every node copies. So a small change is now recorded as a slope, and when the row is full the two
neighbours that one slope fits best are joined. If even those fit badly, their stretch is refused. Refusing every time with a commit within half a second of it was the other option,
and would have refused all times on a busy branch for the hours that a drift lasts. What is left is that the nodes take the drift's steps at different moments.

## An age over 5 s on a healthy cluster

One seed in 1,200 reported 5,330 ms, seconds after a restart on slow clocks. The seed was lost to later changes, and 3,000 others did not show it, so the cause was found by reading:
a replica added the greatest lead of a whole run of entries to the age, even where the snapshot held those entries. It now counts only leads from the snapshot's stamp on.
And a snapshot whose age would still pass 5 s is taken again or refused, like one from another era.
