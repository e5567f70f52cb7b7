package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.plan.Plan;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.jspecify.annotations.Nullable;

/** A branch in memory, with the store's rules for edits. */
final class MemoryGraph implements Graph {
  final Map<String, Entity> entities = new TreeMap<>();

  /** By source, type, target and key. */
  final Map<List<String>, Link> links = new LinkedHashMap<>();

  final List<String> notes = new ArrayList<>();

  /** How many links were read by their sources. */
  long linksRead;

  /** Imports files, but stops after so many edits as a crash would. Returns how many it planned. */
  long load(ImportOptions options, long editsMax) throws IOException {
    var progress = new Progress(notes::add);
    options.reportFolder =
        Stream.concat(options.entities.stream(), options.links.stream())
            .findFirst()
            .orElseThrow()
            .toAbsolutePath()
            .resolveSibling("");
    try (var scratch = new Scratch()) {
      var staging = new Staging(options, this, this, scratch, progress);
      var planned = new AtomicLong();
      for (Sorter step : new Plan(staging, this, scratch, progress, false).steps()) {
        for (List<Fact> together : commits(step)) {

          if (planned.incrementAndGet() <= editsMax) {
            together.forEach(fact -> fact.edits().forEach(this::apply));
          }
        }
      }
      return planned.get();
    }
  }

  /** The file in which a refused import has listed the links in doubt. */
  static Path listInDoubt(Throwable refusal) {
    assertThat(refusal).hasMessageContainingAll("--remove-links", "--add");
    return Path.of(refusal.getMessage().replaceAll("(?s).*are listed in (.*?); pass.*", "$1"));
  }

  /** The smallest commits that the importer may make. */
  private static Collection<List<Fact>> commits(Sorter step) {
    Map<Object, List<Fact>> commits = new LinkedHashMap<>();
    for (Fact fact : all(step)) {
      Object commit = fact.name().isEmpty() ? new Object() : fact.name();
      commits.computeIfAbsent(commit, _ -> new ArrayList<>()).add(fact);
    }
    return commits.values();
  }

  static List<Fact> all(Sorter sorter) {
    List<Fact> facts = Collections.synchronizedList(new ArrayList<>());
    sorter.forEachRange(range -> range.forEachRemaining(facts::add));
    facts.sort(Fact.IN_FILE_ORDER.thenComparing(Fact::number).thenComparing(Fact::place));
    return facts;
  }

  void put(String id, String type, Map<String, Object> props) {
    apply(
        Edit.newBuilder()
            .setPut(Edits.encode(new Entity(id, type, props, ByteString.EMPTY, true)))
            .build());
  }

  void link(Link link) {
    assertThat(entities).containsKeys(link.source(), link.target());
    links.put(name(link), link);
  }

  Map<String, Object> props(String id) {
    return entities.get(id).props();
  }

  /** Such as {@code a>b:0{km=1.5}}, in order. */
  List<String> shownLinks() {
    return links.values().stream()
        .map(
            each ->
                each.source()
                    + ">"
                    + each.target()
                    + ":"
                    + each.key()
                    + new TreeMap<>(each.props()))
        .sorted()
        .toList();
  }

  @Override
  public Map<String, Entity> entities(List<String> ids) {
    return ids.stream()
        .filter(entities::containsKey)
        .collect(Collectors.toMap(id -> id, entities::get));
  }

  @Override
  public void linksFrom(List<String> ids, Consumer<Link> found) {
    links.values().stream()
        .filter(link -> ids.contains(link.source()))
        .forEach(found.andThen(_ -> linksRead++));
  }

  @Override
  public void linksTo(List<String> ids, Consumer<Link> found) {
    links.values().stream().filter(link -> ids.contains(link.target())).forEach(found);
  }

  @Override
  public void scan(@Nullable String type, Predicate<Entity> goOn) {
    for (Entity entity : entities.values()) {
      if ((type == null || entity.type().equals(type)) && !goOn.test(entity)) {
        return;
      }
    }
  }

  private void apply(Edit edit) {
    switch (edit.getKindCase()) {
      case CREATE ->
          assertThat(entities.put(edit.getCreate().getId(), Entity.of(edit.getCreate()))).isNull();
      case PUT -> {
        Entity put = Entity.of(edit.getPut());
        Entity old = entities.getOrDefault(put.id(), put);
        Map<String, Object> props = new LinkedHashMap<>(old.props());
        edit.getPut()
            .getPropsList()
            .forEach(prop -> props.compute(prop.getName(), (name, _) -> put.props().get(name)));
        String type = put.type().isEmpty() ? old.type() : put.type();
        entities.put(
            put.id(), new Entity(put.id(), type, props, put.content(), old.kept() || put.kept()));
      }
      case KEEP -> put(edit.getKeep(), "", Map.of());
      case LINK -> link(Link.of(edit.getLink()));
      case UNLINK -> links.remove(name(Link.of(edit.getUnlink())));
      case DELETE -> {
        assertThat(links.values()).noneMatch(link -> link.target().equals(edit.getDelete()));
        links.values().removeIf(link -> link.source().equals(edit.getDelete()));
        entities.remove(edit.getDelete());
      }
      default -> throw new AssertionError(edit);
    }
  }

  private static List<String> name(Link link) {
    return List.of(link.source(), link.type(), link.target(), link.key());
  }
}
