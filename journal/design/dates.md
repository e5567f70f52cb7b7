# Dates exist only within a query

## The problem

Readings have days, and modelers ask for monthly means or the last ten years. Cypher has six kinds of value for that, and 1,069 of the TCK's scenarios use them. A prop has no such kind.

| Option | For | Against |
| --- | --- | --- |
| New kinds of prop | All 1,069 scenarios could pass | Changes the stored format, digests, sync files, frames, import, export and both clients |
| New kinds in results only | Drivers would return their own date objects | Five decoders to extend, for values that cannot be written back. Python has no type for a duration with months |
| **Text outside the query, values inside it** | Nothing stored or sent to a client changes. ISO dates sort as text, so indexes serve ranges of them already | `date(m.day)` has to be spelled out, and Neo4j's drivers get strings |

The third passes 967 scenarios. The other 102 store a date. Turning that into text silently was rejected: `n.day = date(...)` would be false right after `SET n.day = date(...)`.

## Details

- The values are `java.time`'s. Only the duration is our own, since it keeps months, days and seconds apart. Its fractions are worked out in decimals, and rounded before they are cut to nanoseconds, so that a third of a day is eight hours.
- A text is split into the components that a map would give, so one builder checks both.
- A fragment runs on another node, whose clock differs. The gateway sends `date()` as a literal. The rarer ways to ask for the time make the site decline, and the gateway scans.
- A node that has just started does not know the time. Only a query that asks for it is refused.

`DatesTest` covers arithmetic and components, which the TCK tests only on stored dates, and errors, which it leaves out.
