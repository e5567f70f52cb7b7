package org.branchgraph.core.query.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.branchgraph.core.query.parse.QueryParser;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Statement;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Type;
import org.junit.jupiter.api.Test;

/** No query may hold a lane, or overflow a stack. */
class BoundedWorkTest {
  @Test
  void aFunctionOfALongTextGivesWay() {
    String zeros = "0".repeat(1 << 20);
    for (String name : List.of("toFloat", "toIntegerOrNull", "toBoolean", "toFloatList")) {
      AtomicInteger turns = new AtomicInteger();
      Meter meter = new Meter(1 << 30, turns::incrementAndGet, _ -> {});
      var statement = (Statement) QueryParser.parse("RETURN " + name + "($text)");
      var clause = (Clause.Projection) statement.query().parts().getFirst().getFirst();

      Functions.of((Expr.Call) clause.items().getFirst().value())
          .apply(
              List.of(name.endsWith("List") ? List.of(zeros) : zeros),
              new Environment(null, meter, null, null, null, null));

      assertThat(turns).as(name).hasPositiveValue();
    }
  }

  @Test
  void theTypeOfNestedListsStaysShallow() {
    Type type = Type.INTEGER;
    for (int i = 0; i < 30_000; i++) {
      type = type.list();
    }
    assertThat(Stream.iterate(type, Objects::nonNull, Type::items).count())
        .isLessThanOrEqualTo(Meter.DEPTH_MAX + 1);
  }
}
