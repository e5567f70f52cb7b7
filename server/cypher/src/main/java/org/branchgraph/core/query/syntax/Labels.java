package org.branchgraph.core.query.syntax;

import java.util.List;

/** A test of the type of an entity or link, such as {@code :Reach|Lake}. */
public sealed interface Labels {
  record Named(String name) implements Labels {}

  /** {@code %}: any type but the empty one. */
  record Wildcard() implements Labels {}

  record Not(Labels operand) implements Labels {}

  record All(List<Labels> operands) implements Labels {}

  record Any(List<Labels> operands) implements Labels {}

  default boolean matches(String type) {
    return switch (this) {
      case Named(String name) -> name.equals(type);
      case Wildcard() -> !type.isEmpty();
      case Not(Labels operand) -> !operand.matches(type);
      case All(List<Labels> operands) -> operands.stream().allMatch(each -> each.matches(type));
      case Any(List<Labels> operands) -> operands.stream().anyMatch(each -> each.matches(type));
    };
  }

  /** The types that it matches, if it only lists some; otherwise none. */
  default List<String> alternatives() {
    List<Labels> listed = this instanceof Any(List<Labels> operands) ? operands : List.of(this);
    return listed.stream().allMatch(Named.class::isInstance)
        ? listed.stream().map(each -> ((Named) each).name()).distinct().toList()
        : List.of();
  }
}
