package org.branchgraph.files.rows;

import static org.branchgraph.files.values.BadValue.quote;

import java.util.Map;
import java.util.Optional;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Prop;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.Values;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Progress;

/** Why a row is refused, by a whole import and by one in parts alike. */
public final class RowRules {
  private static final int PROPS_MAX = 50_000;
  private static final int PROPS_BYTES_MAX = 16 << 20;
  private static final int ORIGINS_MAX = 100;

  private RowRules() {}

  /** What a node would refuse midway. What is past a limit already may not grow. */
  public static Optional<String> tooLarge(Map<String, Object> before, Map<String, Object> after) {
    long bytes = bytes(after);
    return after.size() > Math.max(PROPS_MAX, before.size())
            || (bytes > PROPS_BYTES_MAX && bytes > bytes(before))
        ? Optional.of(
            "this row makes %s props of %s bytes, and the limits are 50,000 and 16 MiB; split them over entities"
                .formatted(Progress.number(after.size()), Progress.number(bytes)))
        : Optional.empty();
  }

  /** Two tables that number their rows apart would otherwise merge unrelated things. */
  public static Optional<String> retyping(
      Entity row, String before, String where, ImportOptions options) {
    return options.retype || before.isEmpty() || row.type().isEmpty() || before.equals(row.type())
        ? Optional.empty()
        : Optional.of(
            "%s has the type %s %s, and this row gives it the type %s; pass --retype if it is the same thing, or else give the rows other ids"
                .formatted(quote(row.id()), quote(before), where, quote(row.type())));
  }

  /** A node would refuse it midway. A row without content leaves that of a stored chunk alone. */
  public static Optional<String> falseChunk(Entity row, boolean isNew) {
    return Chunks.isChunk(row.id())
            && (isNew || !row.content().isEmpty())
            && !Chunks.names(row.id(), row.content())
        ? Optional.of(
            "%s is a chunk of a file or array, and this row lacks the content that its id names; leave chunks out, or take them unchanged from an export"
                .formatted(quote(row.id())))
        : Optional.empty();
  }

  public static Optional<String> tooManyOrigins(Link link) {
    return link.origins().size() > ORIGINS_MAX
        ? Optional.of(
            "over %s rows and tables share the link from %s to %s; give them keys of their own"
                .formatted(ORIGINS_MAX, quote(link.source()), quote(link.target())))
        : Optional.empty();
  }

  public static String unseenColumn(String name) {
    return "no file has the column %s that an option names".formatted(quote(name));
  }

  private static long bytes(Map<String, Object> props) {
    return Values.encode(props).stream().mapToLong(Prop::getSerializedSize).sum();
  }
}
