package org.branchgraph.core.query.push;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.query.run.FragmentResult;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Direction;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/** Writes and reads fragments, and what they find. */
final class FragmentCodec {
  private FragmentCodec() {}

  static ByteString encode(Fragment fragment, Map<String, Object> parameters, Meter meter) {
    ExprCodec exprs = new ExprCodec(parameters);
    List<?> ending =
        switch (fragment.ending()) {
          case Fragment.Each _ -> List.of("each");
          case Fragment.Firsts it -> List.of("firsts", exprs.pack(it.keys()));
          case Fragment.Totals it ->
              List.of("totals", exprs.pack(it.keys()), exprs.pack(it.aggregates()));
          case Fragment.Top it ->
              List.of(
                  "top",
                  Lists.transform(
                      it.keys(), key -> List.of(exprs.pack(key.value()), key.descending())),
                  exprs.pack(it.skip()),
                  exprs.pack(it.limit()));
        };
    return ValueCodec.encode(
        List.of(exprs.pack(fragment.leaves()), exprs.pack(fragment.conditions()), ending), meter);
  }

  static ByteString encode(Route route, Map<String, Object> parameters, Meter meter) {
    return ValueCodec.encode(
        List.of(
            route.direction().name(),
            route.types(),
            (long) route.min(),
            (long) route.max(),
            route.onlyInATree(),
            route.needsPaths(),
            encode(route.leaving(), parameters, meter),
            encode(route.entering(), parameters, meter),
            Lists.transform(
                route.atTheEnd(), it -> List.of(it.direction().name(), it.types(), it.wanted()))),
        meter);
  }

  static ByteString encode(FragmentResult findings, Meter meter) {
    return ValueCodec.encode(
        List.of(findings.rows(), findings.undecided(), findings.groups()), meter);
  }

  static Route route(ByteString encoded, Meter meter) {
    ItemReader it = paidFor(encoded, meter.memory(), meter);
    return new Route(
        Direction.valueOf(it.text()),
        it.list(String.class::cast),
        Math.toIntExact((Long) it.next()),
        Math.toIntExact((Long) it.next()),
        it.flag(),
        it.flag(),
        fragment((ByteString) it.next(), meter),
        fragment((ByteString) it.next(), meter),
        it.list(FragmentCodec::linkTest));
  }

  private static Route.LinkTest linkTest(Object packed) {
    ItemReader it = new ItemReader(packed);
    return new Route.LinkTest(Direction.valueOf(it.text()), it.list(String.class::cast), it.flag());
  }

  static Fragment fragment(ByteString encoded, Meter meter) {
    ItemReader it = paidFor(encoded, meter.memory(), meter);
    return new Fragment(
        ExprCodec.unpackAll(it.next()), ExprCodec.unpackAll(it.next()), ending(it.next()));
  }

  private static Fragment.Ending ending(Object packed) {
    ItemReader it = new ItemReader(packed);
    return switch (it.text()) {
      case "each" -> new Fragment.Each();
      case "firsts" -> new Fragment.Firsts(ExprCodec.unpackAll(it.next()));
      case "totals" ->
          new Fragment.Totals(
              ExprCodec.unpackAll(it.next()), it.list(call -> (Expr.Call) ExprCodec.unpack(call)));
      case "top" ->
          new Fragment.Top(
              it.list(FragmentCodec::sortKey),
              ExprCodec.unpack(it.next()),
              ExprCodec.unpack(it.next()));
      default -> throw new IllegalArgumentException("no ending");
    };
  }

  private static Clause.SortKey sortKey(Object packed) {
    ItemReader it = new ItemReader(packed);
    return new Clause.SortKey(ExprCodec.unpack(it.next()), it.flag());
  }

  static FragmentResult findings(ByteString encoded, QueryMemory memory, Meter meter) {
    ItemReader it = paidFor(encoded, memory, meter);
    return new FragmentResult(
        it.list(row -> (List<?>) row),
        it.list(String.class::cast),
        it.list(group -> (List<?>) group));
  }

  private static ItemReader paidFor(ByteString encoded, QueryMemory memory, Meter meter) {
    Object decoded = ValueCodec.decode(encoded, meter);
    memory.add((long) Pages.DECODED_GROWTH * encoded.size());
    return new ItemReader(decoded);
  }
}
