package org.branchgraph.core.query.resolve;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.branchgraph.core.query.syntax.VariableNames;

/** Names the variables of one statement. */
final class UniqueNames {
  private final Multiset<String> declared = HashMultiset.create();

  String fresh(String spelling) {
    return VariableNames.numbered(spelling, declared.add(spelling, 1));
  }

  /** A visible variable stays as it is. The checker refuses that where it is declared again. */
  Bindings declare(String spelling, Bindings bindings) {
    return bindings.visible().containsKey(spelling)
        ? bindings
        : bindings.with(spelling, fresh(spelling));
  }
}
