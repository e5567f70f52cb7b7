# A dead node's "connection refused" hid a live node's reason

With one of four nodes up after a boot, a command printed only that some other node had not answered. The live one had said each time that it accepts no token yet, and that `--node-key` works.

**Cause.** Both clients try node after node until the timeout, and reported the last failure.

**Fix.** If the last try of a unary call got no answer, the error starts with the last refusal that a node did give. Its type is the same, so nothing is retried differently.

**Test.** `RefusalTest`, and `test_a_refusal_is_not_hidden_by_later_tries_that_get_no_answer`.
