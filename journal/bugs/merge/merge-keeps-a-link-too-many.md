# Merges kept a link too many

**How it showed.** In three ways, none of them in a release.

- Two sides gave a reach between junctions different upper junctions, and `--prefer` kept both links.
- Two sides led a river different ways from a link that another table keeps, and `--prefer` kept both new links.
- Each side gave up a shared link for one of its two tables, and the link stayed.

**Cause.** Links store their [origins](../../design/link-origins.md), but the merge still reasoned about whole links at one source. A route had moved only if its link was gone, and a link stayed if both sides had it.

**Fix.** The unit is a `LinkClaim`: one origin on one link. `Reroutes` finds the claims in dispute, the preferred side decides those, the others merge three ways, and a link lasts while it has a claim.
So the loser's new link also stays if another table lists it. A removal gives up the base's claims alone. It used to be a `link` conflict if the other side had added a table, and the random test showed in 38 of 150 seeds that neither side's value is right then.
If the last claims go and the sides differ on the props, that is a `link` conflict, as a removal against a change always is.

The claims of a reach between junctions can lie anywhere. Looking where the reach's props point would be a guess, and fails if they were edited. So `JunctionRoutes` reads both sides' changed links, and compares a sum of hashes for each reach.

**Cost.** A merge that brings links of reaches between junctions reads the changed links of both sides once more, or twice if some reach is in dispute, and holds up to 96 bytes for each such reach. Other merges make no such pass.

**Test.** Three in `LinkOriginsTest`, which were marked. `MergeClaimsTest` draws four rows whose links often coincide, corrects them on both sides, and expects the links that an import of the merged rows would give.

**Links from before 0.4.0** store no origin, so the first case stayed open for them. They do have the reach's id as their key. That alone is too little, since many links share keys such as `0` or `1`, which are ids too.
`KeyedRoutes` therefore takes such a link for a reach's only where the reach's props name both its ends, in the same snapshot. If a program has changed those props and left the link, nothing stored ties the two together, and it merges as a program's link does.
This costs a look-up of each key among the links that could be in dispute. The test is `LinkOriginsTest.aReachWhoseLinksStoreNoTableKeepsOneOfThem`.
