package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.SetContent;
import org.branchgraph.api.Tag;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Graph.Arc;
import org.branchgraph.sim.world.World;

/**
 * Plays one history twice: on two clusters that collect, sync and are restored, and on one that
 * does none of that. There, a mirror is a fork that nobody writes.
 */
final class Twins {
  private static final long RETENTION_MILLIS = 3000;
  private static final int BRANCHES_MAX = 3;

  /** So few that ids are often used again. */
  private static final int POOL = 2;

  private final World world;
  private final Choices choices;
  private final boolean varied;
  private final Site plain;
  private final List<Place> places;
  private final List<String> steps = new ArrayList<>();

  /** Ids that were used again after their remains were pruned. For the twin that was an update. */
  private final Set<String> madeAgain = new HashSet<>();

  private int names;

  private int merges;
  private int compared;

  private record Tagged(String branch, long stamp, String twin) {}

  private record Made(String branch, CommitRange range, CommitRange twin) {}

  /** Says what kind of merge a request is. */
  private interface Kind extends BiFunction<Site, MergeRequest.Builder, MergeRequest.Builder> {}

  /** A cluster, and for each of its branches the twin. */
  private static final class Place {
    final SortedMap<String, String> twins = new TreeMap<>();
    final List<Tagged> tags = new ArrayList<>();
    final List<Made> commits = new ArrayList<>();
    Site site;

    Place(Site site) {
      this.site = site;
    }

    List<String> writable() {
      return twins.keySet().stream().filter(name -> !name.contains("/")).toList();
    }
  }

  /** A varied history also uses ids again, changes types, tags, and forks the past. */
  Twins(World world, boolean withPartner, boolean varied) {
    this.world = world;
    choices = new Choices(world.seed());
    this.varied = varied;
    plain = new Site(world, SimSpec.of(1).named("plain"));
    Place home = new Place(collecting());
    home.twins.put("main", "main");
    places = withPartner ? List.of(home, new Place(collecting())) : List.of(home);
    for (int i = 0; i < 4; i++) {
      edit(home, "main");
    }
    if (withPartner) {
      sync(home, "main");
      fork(places.getLast(), "peer/main");
    }
  }

  List<String> steps() {
    return steps;
  }

  Choices choices() {
    return choices;
  }

  int merges() {
    return merges;
  }

  int mergesCompared() {
    return compared;
  }

  void takeRandomStep() {
    Place place = choices.pick(places);
    String branch = choices.pick(place.writable());
    List<String> others =
        place.twins.keySet().stream().filter(name -> !name.equals(branch)).toList();
    int dice = choices.random().nextInt(100);
    if (varied && choices.chance(0.06)) {
      tagOrForkATag(place, branch);
    } else if (others.isEmpty() || (dice < 10 && place.writable().size() < BRANCHES_MAX)) {
      fork(place, choices.pick(List.copyOf(place.twins.keySet())));
    } else if (dice < 35) {
      merge(place, choices.pick(others), branch);
    } else if (dice < 47 && places.size() > 1) {
      sync(place, branch);
      merge(partnerOf(place), "peer/" + branch, choices.pick(partnerOf(place).writable()));
    } else if (dice < 52 && places.size() > 1) {
      sync(place, branch);
    } else if (dice < 62) {
      steps.add("age " + place.writable());
      place.site.age();
    } else if (dice < 64) {
      restore(place);
    } else {
      edit(place, branch);
    }
  }

  /** Rebases a branch, or makes a commit that is later reverted, picked or undone by a reset. */
  void takeRandomReplay(boolean resets) {

    Place place = choices.pick(places);
    String branch = choices.pick(place.writable());
    Side prefer = choices.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
    String parent = place.site.branch(branch).info().getParent();
    if (choices.chance(0.3)
        && place.writable().contains(parent)
        && parent.equals(plain.branch(branch).info().getParent())) {
      steps.add("rebase %s, %s".formatted(branch, prefer));
      merge(place, branch, branch, (site, request) -> request.setPrefer(prefer).setRebaseAt(0));
    } else if (place.commits.isEmpty() || choices.chance(0.4)) {
      long before = tag(place, branch);
      var twin = CommitRange.newBuilder().setAfter(plain.branch(branch).latestStamp());
      plain.tag(branch, "t" + names++, twin.getAfter());
      edit(place, branch);
      plain.tag(branch, "t" + names++, twin.setLast(plain.branch(branch).latestStamp()).getLast());
      place.commits.add(
          new Made(
              branch,
              CommitRange.newBuilder().setAfter(before).setLast(tag(place, branch)).build(),
              twin.build()));
      steps.add("that is commit " + (place.commits.size() - 1));
    } else if (resets && choices.chance(0.5)) {
      Made made = choices.pick(place.commits);
      steps.add(
          "reset %s to before commit %s".formatted(made.branch(), place.commits.indexOf(made)));

      new Commits(place.site).reset(made.branch(), made.range().getAfter());
      new Commits(plain).reset(made.branch(), made.twin().getAfter());
      assertAlike(place, made.branch());
    } else {
      Made made = choices.pick(place.commits);
      boolean reverts = made.branch().equals(branch);
      steps.add(
          "%s commit %s on %s, %s"
              .formatted(reverts ? "revert" : "pick", place.commits.indexOf(made), branch, prefer));
      merge(
          place,
          made.branch(),
          branch,
          (site, request) -> {
            CommitRange range = site.equals(plain) ? made.twin() : made.range();
            request.setPrefer(prefer).setRevertAll(reverts);
            return reverts ? request.setRevert(range) : request.setPick(range);
          });
    }
  }

  private long tag(Place place, String branch) {
    long stamp = place.site.branch(branch).latestStamp();
    place.site.tag(branch, "t" + names++, stamp);
    return stamp;
  }

  void assertAlike() {
    for (Place place : places) {
      place.twins.keySet().forEach(branch -> assertAlike(place, branch));
      place.site.assertSound();
    }
  }

  private Site collecting() {
    return new Site(world, SimSpec.of(1).withRetention(RETENTION_MILLIS).named("c" + names++));
  }

  private Place partnerOf(Place place) {
    return places.get(1 - places.indexOf(place));
  }

  private void fork(Place place, String parent) {
    String name = "b" + names++;
    steps.add("fork " + name + " from " + parent);
    place.site.branch(parent).fork(name);
    plain.branch(place.twins.get(parent)).fork(name);
    place.twins.put(name, name);
  }

  private void tagOrForkATag(Place place, String branch) {
    String name = "b" + names++;
    if (place.tags.isEmpty() || place.writable().size() > BRANCHES_MAX || choices.chance(0.5)) {
      steps.add("tag " + branch + " as " + name);
      long stamp = place.site.branch(branch).latestStamp();
      place.site.client.call(
          BranchesGrpc.getCreateTagMethod(),
          Tag.newBuilder().setBranch(branch).setName(name).setStamp(stamp).build());
      plain.branch(branch).fork(name);
      place.tags.add(new Tagged(branch, stamp, name));
    } else {
      Tagged tag = choices.pick(place.tags);
      steps.add("fork " + name + " from the tag " + tag.twin());
      place.site.branch(tag.branch()).forkAt(name, tag.stamp());
      plain.branch(tag.twin()).fork(name);
      place.twins.put(name, name);
      assertAlike(place, name);
    }
  }

  private void sync(Place from, String branch) {
    steps.add("sync " + branch);
    Place to = partnerOf(from);
    pump(from)
        .sync(
            to.site.client.remote(),
            "peer",
            List.of(branch),
            choices.pick(List.of(0, 5)),
            moved -> {});
    String snapshot = "mirror" + names++;
    plain.branch(branch).fork(snapshot);
    to.twins.put("peer/" + branch, snapshot);
    assertAlike(to, "peer/" + branch);
  }

  private void restore(Place place) {
    steps.add("restore " + place.writable());
    List<ByteString> chunks = new ArrayList<>();
    Manifest manifest =
        pump(place)
            .backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()))
            .manifest();
    place.site = collecting();
    place.site.restore(chunks, List.of(manifest));
    place.twins.keySet().retainAll(place.writable());
  }

  private Pump pump(Place place) {
    return new Pump(place.site.client.remote(), place.site.workers);
  }

  /**
   * A merge is left out if the twin has further conflicts, which takes a link from garbage. In a
   * varied history it may also be between bases that differ, as in garbage that has been pruned.
   */
  private void merge(Place place, String source, String target) {
    Side prefer = choices.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
    steps.add("merge %s into %s, %s".formatted(source, target, prefer));
    merge(place, source, target, (site, request) -> request.setPrefer(prefer));
  }

  private void merge(Place place, String source, String target, Kind kind) {
    String twinSource = place.twins.get(source);
    Set<MergeConflict> conflicts;
    try {
      conflicts = tryOut(place.site, source, target, kind);
    } catch (RuntimeException refusal) {
      // Only what was synced or pinned can be a base, and a refusal is no wrong result.
      assertThat(refusal).hasMessageContaining("no longer stored");
      steps.add("refused");
      return;
    }
    Set<MergeConflict> twins = tryOut(plain, twinSource, target, kind);
    merges++;
    if (conflicts.equals(twins)) {
      compared++;
      MergeRequest asked = kind.apply(place.site, MergeRequest.newBuilder()).build();
      boolean isReviewed =
          conflicts.isEmpty() && asked.getKindCase() == MergeRequest.KindCase.KIND_NOT_SET;
      Reviewed review = isReviewed ? Reviewed.of(place.site, source, target) : null;
      long stamp =
          new Commits(place.site)
              .run(source, target, request -> kind.apply(place.site, request))
              .getStamp();
      if (review != null && review.isOf(source, stamp)) {
        review.assertIsWhatWasMerged(stamp);
      }
      new Commits(plain).run(twinSource, target, request -> kind.apply(plain, request));
      assertAlike(place, target);
    } else {
      // A base may lack such an entity, where the twin's has the old one with the same values.
      assertThat(Sets.difference(conflicts, twins))
          .as("beyond the twin's %s", twins)
          .allMatch(extra -> madeAgain.contains(extra.getId()))
          .allMatch(extra -> Set.of("type", "prop", "content").contains(extra.getKind()))
          .allMatch(extra -> extra.getBase().equals("(bases differ)"))
          .allMatch(extra -> !extra.getSource().equals(extra.getTarget()));
      for (MergeConflict extra : Sets.difference(twins, conflicts)) {
        boolean isGarbage =
            Stream.of(twinSource, target)
                .anyMatch(side -> !plain.graph(side).live().contains(extra.getId()));
        if (varied && isGarbage && extra.getBase().equals("(bases differ)")) {
          continue;
        }
        boolean inSource = extra.getSource().equals("linked");
        assertLinkedByGarbage(place, inSource ? source : target, extra);
      }
    }
  }

  private static Set<MergeConflict> tryOut(Site site, String source, String target, Kind kind) {
    Merges merges = new Merges(site);
    return new LinkedHashSet<>(
        merges
            .run(kind.apply(site, merges.request(source, target)).setDryRun(true))
            .getConflictsList());
  }

  /** Garbage that no other branch ever saw leaves no remains for long, and objects to nothing. */
  private void assertLinkedByGarbage(Place place, String branch, MergeConflict conflict) {
    assertThat(List.of(conflict.getSource(), conflict.getTarget()))
        .as("the sides of a conflict that only the twin has, %s", conflict)
        .contains("linked");
    Set<String> left = place.site.graph(branch).entities().keySet();
    assertThat(plain.graph(place.twins.get(branch)).arcsAt(conflict.getId(), true, "to"))
        .as("%s", conflict)
        .anyMatch(arc -> !left.contains(arc.source()));
  }

  /** What the collector has left, garbage too, is just as the twin has it. */
  private void assertAlike(Place place, String branch) {
    Graph graph = place.site.graph(branch);
    Graph twin = plain.graph(place.twins.get(branch));
    assertThat(graph.live()).as(branch).isEqualTo(twin.live());
    assertThat(graph).as(branch).isEqualTo(twin.only(graph.entities()::containsKey));
  }

  private void edit(Place place, String branch) {
    List<Edit> edits = new ArrayList<>();
    Graph twinBefore = plain.graph(branch);
    place
        .site
        .branch(branch)
        .write(
            tx -> {
              edits.clear();
              Graph graph = Site.graph(tx);
              // It refuses to delete an entity that its garbage links to.
              Graph twin = twinBefore.copy();
              Edits editor =
                  edit -> {
                    if (twin.apply(edit) == null && graph.apply(edit) == null) {
                      tx.edit(edit);
                      edits.add(edit);
                    }
                  };
              for (int left = choices.random().nextInt(1, 4); left > 0; left--) {
                if (varied && choices.chance(0.25)) {
                  putOnce(place, branch, graph, twin, editor);
                } else {
                  editOnce(graph, editor);
                }
              }
            });
    steps.add(
        "edit "
            + branch
            + ": "
            + Lists.transform(edits, TextFormat.printer().emittingSingleLine(true)::printToString));
    plain.branch(branch).write(tx -> edits.forEach(tx::edit));
  }

  /**
   * Gives an entity another type, or uses one of the branch's own ids again. Two branches never
   * create one id, since garbage that is pruned conflicts with nothing. A collected entity that had
   * links is not put, since only the twin would show them.
   */
  private void putOnce(Place place, String branch, Graph graph, Graph twin, Edits editor) {
    String id =
        choices.chance(0.7)
            ? branch + "-" + choices.random().nextInt(POOL)
            : choices.pick(List.copyOf(graph.entities().keySet()));
    int value = choices.random().nextInt(3);
    if (!id.equals("root")
        && (graph.entities().containsKey(id) || twin.arcsAt(id, false, "to").isEmpty())) {
      if (!graph.entities().containsKey(id)
          && twin.entities().containsKey(id)
          && !place.site.hasRemainsOf(branch, id)) {
        madeAgain.add(id);
      }
      editor.put(id, "Type" + value, Map.of("flow", value), ByteString.copyFromUtf8("#" + value));
      editor.link(choices.pick(List.copyOf(graph.entities().keySet())), "to", id);
    }
  }

  /** Values are few, so that sides often agree or put one back. */
  private void editOnce(Graph graph, Edits editor) {
    List<String> ids = List.copyOf(graph.entities().keySet());
    List<Arc> arcs = List.copyOf(graph.links().keySet());
    String id = choices.pick(ids);
    int value = choices.random().nextInt(3);
    int dice = choices.random().nextInt(100);
    if (arcs.isEmpty() || dice < 22) {
      String child = "e" + names++;
      editor.put(child, "Reach", Map.of("flow", value), ByteString.copyFromUtf8("#".repeat(value)));
      editor.link(id, "to", child);
    } else if (dice < 32) {
      editor.link("root", "to", id);
    } else if (dice < 44) {
      editor.link(id, "to", choices.pick(ids));
    } else if (dice < 72) {
      Arc arc = choices.pick(arcs);
      editor.unlink(arc.source(), "to", arc.target());
    } else if (dice < 82) {
      editor.set(id, Map.of("flow", value));
    } else if (dice < 90) {
      var content =
          SetContent.newBuilder().setId(id).setContent(ByteString.copyFromUtf8("~".repeat(value)));
      editor.edit(Edit.newBuilder().setSetContent(content).build());
    } else if (dice < 94) {
      editor.edit(
          (value == 0 ? Edit.newBuilder().setKeep(id) : Edit.newBuilder().setRelease(id)).build());
    } else if (!id.equals("root")) {
      graph.arcsAt(id, true, "to").forEach(arc -> editor.unlink(arc.source(), "to", id));
      editor.delete(id);
    }
  }
}
