package org.branchgraph.core.compare;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Selection;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.view.SpanReader;
import org.jspecify.annotations.Nullable;

/** Picks the changes that a {@link Selection} names. */
public final class Selector {
  private static final int NAMES_MAX = 1000;

  private final Set<String> types;
  private final Set<String> props;
  private final List<Function<List<Span>, List<Page>>> sides;

  /** The sides read the snapshots that are compared. */
  public Selector(Selection selection, List<Function<List<Span>, List<Page>>> sides) {
    if (selection.getTypesCount() + selection.getPropsCount() > NAMES_MAX) {
      throw Failure.Kind.INVALID_ARGUMENT.because("select at most 1,000 types and props");
    }
    types = Set.copyOf(selection.getTypesList());
    props = Set.copyOf(selection.getPropsList());
    this.sides = sides;
  }

  public static boolean takesAll(Selection selection) {
    return selection.getTypesCount() == 0 && selection.getPropsCount() == 0;
  }

  public Difference.Slice pick(Difference.Slice changes) {
    if (types.isEmpty() && props.isEmpty()) {
      return changes;
    }
    List<EntityChange> entities =
        changes.entities().stream()
            .filter(each -> types.isEmpty() || hasType(each))
            .flatMap(each -> Stream.ofNullable(props.isEmpty() ? each : onlyProps(each)))
            .toList();
    return new Difference.Slice(
        entities, props.isEmpty() ? links(changes.links()) : List.of(), changes.resume());
  }

  /** Those of the entities that have a selected type on any side. */
  public Set<String> withType(Collection<String> ids) {
    Set<String> selected = new HashSet<>();
    List<Span> headers = ids.stream().distinct().map(id -> Spans.of(Keys.header(id))).toList();
    for (Function<List<Span>, List<Page>> side : sides) {
      for (SpanReader reader = new SpanReader(headers, side); reader.hasNext(); ) {
        reader.next(
            (span, page) ->
                Pages.versions(page).stream()
                    .filter(
                        header -> types.contains(Records.packedHeader(header.getValue()).getType()))
                    .forEach(header -> selected.add(Keys.entity(header.getKey()))));
      }
    }
    return selected;
  }

  private boolean hasType(EntityChange change) {
    return (change.hasBefore() && types.contains(change.getBefore().getType()))
        || (change.hasAfter() && types.contains(change.getAfter().getType()));
  }

  private @Nullable EntityChange onlyProps(EntityChange change) {
    if (!change.hasBefore() || !change.hasAfter()) {
      return null;
    } else if (change.getBefore().getSummarized() || change.getAfter().getSummarized()) {
      // A summary does not say which props differ.
      return change;
    }
    String type = change.getAfter().getType();
    return Entities.change(
        change.getId(), onlyProps(type, change.getBefore()), onlyProps(type, change.getAfter()));
  }

  private EntityState onlyProps(String type, EntityState state) {
    return EntityState.newBuilder()
        .setType(type)
        .addAllProps(
            state.getPropsList().stream().filter(prop -> props.contains(prop.getName())).toList())
        .build();
  }

  private List<RecordChange> links(List<RecordChange> links) {
    Set<String> ends =
        withType(links.stream().flatMap(link -> Keys.ends(link.key()).stream()).toList());
    return links.stream()
        .filter(
            link ->
                types.contains(Keys.link(link.key()).getType())
                    || Keys.ends(link.key()).stream().anyMatch(ends::contains))
        .toList();
  }
}
