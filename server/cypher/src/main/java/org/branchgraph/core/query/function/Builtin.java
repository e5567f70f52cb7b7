package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.value.Null.NULL;

import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.query.error.QueryError;

/** A function or an operator. The methods that return it refine its definition. */
public final class Builtin {
  private final Function<Arguments, Object> body;
  private Signature signature;
  private boolean seesNulls;
  private boolean readsBody;
  private boolean varies;

  Builtin(Signature signature, Function<Arguments, Object> body) {
    this.signature = signature;
    this.body = body;
  }

  Builtin taking(int least, int most) {
    signature =
        new Signature(signature.name(), signature.result(), signature.parameters(), least, most);
    return this;
  }

  /** Otherwise a null argument makes the result null. */
  Builtin seeingNulls() {
    seesNulls = true;
    return this;
  }

  /** If its first argument is a node, it reads that node's type or props. */
  Builtin readingBody() {
    readsBody = true;
    return this;
  }

  /** Equal arguments may give different results. */
  Builtin varying() {
    varies = true;
    return this;
  }

  public Signature signature() {
    return signature;
  }

  public boolean readsBody() {
    return readsBody;
  }

  public boolean varies() {
    return varies;
  }

  public Object apply(List<Object> arguments, Environment environment) {
    boolean hasNull = false;
    for (int i = 0; i < arguments.size(); i++) {
      signature.require(i, arguments.get(i));
      hasNull |= arguments.get(i) == NULL;
      if (arguments.get(i) instanceof String text) {
        environment.meter().pass(text.length());
      }
    }
    try {
      return hasNull && !seesNulls ? NULL : body.apply(new Arguments(arguments, environment));
    } catch (ArithmeticException overflow) {
      throw new QueryError("the result of " + signature.title() + " does not fit in 64 bits");
    }
  }
}
