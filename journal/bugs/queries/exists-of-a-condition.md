# exists() of a condition was always true

**Found by** a model, testing independently.

**How it showed.** `WHERE exists((r)-->() OR (r)<--()) DETACH DELETE r` deleted every reach.

**Cause.** Anything but a bare pattern was read as `IS NOT NULL`, and false is not null.

**Fix.** It takes a prop, a variable or parameter, a pattern or `EXISTS { }`, and refuses the rest.

**What did not work.** The first fix knew only `EXISTS { }`, the case in the lead. A tester then showed `OR`, so the rule now lists what is allowed.

**Cost.** `exists(f(x))` must be written `f(x) IS NOT NULL`.

**Test.** `ExpressionsTest.existsTakesAPropOrAPattern`.
