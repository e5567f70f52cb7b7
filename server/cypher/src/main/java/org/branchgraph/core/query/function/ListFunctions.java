package org.branchgraph.core.query.function;

import static org.branchgraph.core.query.function.Signature.ANY;
import static org.branchgraph.core.query.function.Signature.INTEGER;
import static org.branchgraph.core.query.function.Signature.LIST;
import static org.branchgraph.core.query.function.Signature.STRING;
import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.query.value.IntegerRange;
import org.branchgraph.core.query.value.Kind;
import org.branchgraph.core.query.value.Type;

/** Functions of lists, and those that also take strings. */
final class ListFunctions {
  private ListFunctions() {}

  static void defineIn(Functions table) {
    Set<Kind> sized = EnumSet.of(Kind.LIST, Kind.STRING, Kind.BYTES);
    table
        .define(
            "[]",
            Type.ANY,
            List.of(Sets.union(LIST, Signature.WITH_PROPS), ANY),
            ListFunctions::index)
        .readingBody();
    table.define(
        "[..]",
        Type.LIST,
        List.of(LIST, INTEGER, INTEGER),
        it -> slice(it, it.integer(1), it.integer(2)));
    table.define("head", Type.ANY, LIST, it -> item(it.list(0), 0));
    table.define("last", Type.ANY, LIST, it -> item(it.list(0), -1));
    table.define("tail", Type.LIST, LIST, it -> slice(it, 1, Long.MAX_VALUE));
    table.define("size", Type.INTEGER, sized, ListFunctions::size);
    table.define(
        "isEmpty", Type.BOOLEAN, Sets.union(sized, EnumSet.of(Kind.MAP)), it -> size(it) == 0);
    table.define("reverse", Type.ANY, Sets.union(LIST, STRING), ListFunctions::reverse);
    table
        .define(
            "range",
            Type.INTEGER.list(),
            List.of(INTEGER),
            it -> new IntegerRange(it.integer(0), it.integer(1), it.has(2) ? it.integer(2) : 1))
        .taking(2, 3);
  }

  private static Object index(Arguments it) {
    if (it.get(0) instanceof List<?> list) {
      return item(list, (Long) Signature.require(INTEGER, "the index of a list", it.get(1)));
    }
    return GraphFunctions.prop(
        it.get(0), (String) Signature.require(STRING, "the key of a map", it.get(1)), it.graph());
  }

  /** A negative index counts from the end. */
  private static Object item(List<?> list, long index) {
    long position = index < 0 ? list.size() + index : index;
    return position >= 0 && position < list.size() ? list.get((int) position) : NULL;
  }

  private static List<Object> slice(Arguments it, long start, long end) {
    int size = it.list(0).size();
    int from = Math.clamp(start < 0 ? size + start : start, 0, size);
    int to = Math.clamp(end < 0 ? size + end : end, from, size);
    it.meter().allocateItems(to - from);
    return new ArrayList<>(it.list(0).subList(from, to));
  }

  private static long size(Arguments it) {
    return switch (it.get(0)) {
      case List<?> list -> list.size();
      case Map<?, ?> map -> map.size();
      case ByteString data -> data.size();
      default -> TextFunctions.length(it.text(0));
    };
  }

  private static Object reverse(Arguments it) {
    if (it.get(0) instanceof List) {
      return slice(it, 0, Long.MAX_VALUE).reversed();
    }
    it.meter().allocateChars(2L * it.text(0).length());
    return new StringBuilder(it.text(0)).reverse().toString();
  }
}
