package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * What the stored versions of doomed entities say about the {@link Remains} that they will leave.
 */
final class Past {
  private final Map<String, Long> since = new HashMap<>();

  /** What an earlier sweep left of their bodies and slots, before a user created them again. */
  private final Set<ByteString> leftovers = new LinkedHashSet<>();

  private final Set<ByteString> cleared = new HashSet<>();

  /** The entities whose leftovers are part of them: see {@link Rebirth}. */
  private final Set<String> reborn = new HashSet<>();

  Past(BranchAccess branch, View view, List<Candidate> entities) {
    this(branch, view, entities, (entity, version) -> {});
  }

  /** The visitor also gets every version. */
  Past(
      BranchAccess branch,
      View view,
      List<Candidate> entities,
      BiConsumer<Candidate, Version> visitor) {
    List<Span> spans =
        Lists.transform(entities, each -> Spans.entity(each.id, Part.HEADER, Part.IN));
    for (Layer layer : view.layers()) {
      branch
          .reading()
          .history(
              layer,
              0,
              spans,
              (version, index) -> {
                note(entities.get(index).id, version);
                visitor.accept(entities.get(index), version);
              });
    }
  }

  /** No snapshot before this stamp has any of them, or a collected entity that links to one. */
  long since(List<Candidate> entities) {
    return entities.stream()
        .mapToLong(each -> since.getOrDefault(each.id, 0L))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean hasLeftovers() {
    return !leftovers.isEmpty();
  }

  /** The record is live, so it gets remains of its own. */
  void replace(ByteString key) {
    leftovers.remove(key);
    if (Rebirth.isMark(key)) {
      reborn.add(Keys.entity(key));
    }
  }

  /** Otherwise they would pass for part of the body that is collected now. */
  void removeLeftovers(Predicate<String> doomed, Consumer<Version> writes) {
    leftovers.stream()
        .filter(key -> doomed.test(Keys.entity(key)) && !reborn.contains(Keys.entity(key)))
        .flatMap(key -> Keys.goingWith(key).stream())
        .forEach(key -> writes.accept(Records.tombstone(key)));
  }

  private void note(String id, Version version) {
    boolean remains = Remains.areIn(version);
    since.merge(id, remains ? Remains.since(version.getRemains()) : version.getStamp(), Math::min);
    if (!version.hasValue()
        && (Keys.part(version.getKey()).isBody() || Slots.isLink(version.getKey()))) {
      // Versions come newest first, and a user's tombstone must go on standing for its commit.
      ByteString key = Records.detached(version).getKey();
      if (!remains) {
        cleared.add(key);
      } else if (!cleared.contains(key)) {
        leftovers.add(key);
      }
    }
  }
}
