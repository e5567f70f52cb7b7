# A late machine kept its leaders if the placement controller was on it

**Found by** `ContainmentTest.aMachineThatSendsLate`, once looser packing made the controller's machine the busiest on seed 4. The strong p99 stayed at 318 ms. The fault is older than that.

**Cause.** To the controller all other machines then look equally late, so none is marked. It has a rule for that: if even the promptest other node has become late, it hands the catalog over. But four of those nodes shared its machine, and answered in 3 ms.

**Fix.** The rule now looks only at other machines, if there are any. It costs nothing.
