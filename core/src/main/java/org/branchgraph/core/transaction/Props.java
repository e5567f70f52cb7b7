package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.runtime.Failure;

/** Works out which props to set, for edits that depend on the present values. */
final class Props {
  private static final int NAMED_MAX = 20;

  private Props() {}

  /** Those wanted that differ from the present ones. */
  static Collection<Prop> changes(List<Prop> present, List<Prop> wanted) {
    Map<String, Value> values = Records.byName(present);
    Map<String, Prop> last = new LinkedHashMap<>();
    wanted.forEach(prop -> last.put(prop.getName(), prop));
    last.values()
        .removeIf(
            prop ->
                prop.getValue()
                    .equals(values.getOrDefault(prop.getName(), Value.getDefaultInstance())));
    return last.values();
  }

  static List<Prop> sums(String id, List<Prop> present, List<Prop> amounts) {
    Map<String, Value> values = Records.byName(present);
    return amounts.stream()
        .map(
            amount -> {
              Value sum =
                  Values.sum(
                      id,
                      amount.getName(),
                      values.getOrDefault(amount.getName(), Values.MISSING),
                      amount.getValue());
              values.put(amount.getName(), sum);
              return amount.toBuilder().setValue(sum).build();
            })
        .toList();
  }

  /** Names some of the props, since a user who cannot read them has no other way to learn that. */
  static Failure tooLargeToRead(String id, List<Page> firstPages) {
    List<String> names =
        firstPages.stream()
            .flatMap(page -> Pages.versions(page).stream())
            .filter(
                record -> Keys.part(record.getKey()) == Part.PROP && !Keys.isKept(record.getKey()))
            .limit(NAMED_MAX)
            .map(record -> Keys.rest(record.getKey()).getFirst())
            .toList();
    return INVALID_ARGUMENT.because(
        "the props of '%s' are too large to read at once, and the limit is 16 MiB; upgrade the client to read it, and remove some. Among them are %s"
            .formatted(id, names));
  }
}
