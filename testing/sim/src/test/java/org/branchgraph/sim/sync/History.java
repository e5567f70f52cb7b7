package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.api.AppliedChunk;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Run;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;

/** Takes each step in the cluster and in the model, and compares them after each merge. */
final class History {
  /** The flows of two reaches, and whether a gauge and a link exist. */
  private static final List<String> FACTS = List.of("r0", "r1", "gauge", "link");

  private record Tagged(String branch, long stamp, Commit head) {}

  final Site site;
  private final Map<String, Tagged> tags = new HashMap<>();
  private final Map<String, Commit> heads = new TreeMap<>();
  private final List<String> steps;
  private final List<Manifest> manifests = new ArrayList<>();
  private final List<ByteString> backedUp = new ArrayList<>();
  private Map<String, Commit> backedUpHeads = Map.of();

  History(World world) {
    this(world, "home", new ArrayList<>());
    site.populate("main", "r", 2);
    heads.put("main", new Commit(stored("main")));
  }

  private History(World world, String name, List<String> steps) {
    site = new Site(world, SimSpec.of(3).withRetention(5000).named(name));
    this.steps = steps;
  }

  static void play(int seeds, Consumer<History> script) {
    Seeds.run(
        seeds,
        world -> {
          History history = new History(world);
          assertThatCode(() -> script.accept(history))
              .as(history.steps::toString)
              .doesNotThrowAnyException();
        });
  }

  static MergeRequest.Builder request(String source, String target) {
    return MergeRequest.newBuilder().setSource(source).setTarget(target);
  }

  static MergeResult send(Site site, MergeRequest.Builder request) {
    return site.client.call(MergesGrpc.getMergeMethod(), request.build());
  }

  /** Another cluster, with nothing in it. */
  History another(String name) {
    return new History(site.world, name, steps);
  }

  void sync(String branch, History to, String as) {
    sync(pump(), branch, to, as);
  }

  void takeOver(String branch, History to, String as) {
    sync(new Pump(site.client.remote(), site.workers, true), branch, to, as);
  }

  private void sync(Pump pump, String branch, History to, String as) {
    steps.add("sync " + branch + " as " + as);
    pump.sync(to.site.client.remote(), as, List.of(branch), 0, moved -> {});
    to.heads.put(as + "/" + branch, head(branch));
  }

  /** Returns the export's stamp. */
  long syncByFiles(String branch, long since, History to, String as) {
    steps.add("export " + branch + " as " + as);
    List<ByteString> chunks = new ArrayList<>();
    Pump.Result sent =
        pump()
            .export(
                List.of(branch), since, 3, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()));
    to.load(as, chunks);
    to.heads.put(as + "/" + branch, head(branch));
    return sent.branches().getFirst().getSnapshot().getStamp();
  }

  /** The first backup is a full one, and each later one goes on from the last. */
  void backUp() {
    steps.add("back up");
    long since = manifests.isEmpty() ? 0 : manifests.getLast().getStamp();
    manifests.add(
        pump()
            .backup(List.of("*"), since, moved -> {}, (wave, chunk) -> backedUp.add(chunk.bytes()))
            .manifest());
    backedUpHeads = Map.copyOf(Maps.filterKeys(heads, name -> !isMirror(name)));
  }

  History restored(String name) {
    steps.add("restore");
    History next = another(name);
    assertThat(next.site.restore(backedUp, manifests).getLostTagsList()).isEmpty();
    next.heads.putAll(backedUpHeads);
    assertThat(next.site.branchNames())
        .hasSameElementsAs(Sets.union(next.heads.keySet(), Set.of("main")));
    return next;
  }

  private void load(String as, List<ByteString> chunks) {
    Partner partner = new Partner(site.client.remote(), as);
    List<Run> runs = partner.apply(chunks).stream().map(AppliedChunk::getRun).toList();
    assertThat(partner.settle(runs)).isEmpty();
  }

  private Pump pump() {
    return new Pump(site.client.remote(), site.workers);
  }

  List<String> writable() {
    return heads.keySet().stream().filter(name -> !isMirror(name)).toList();
  }

  private static boolean isMirror(String name) {
    return name.contains("/");
  }

  void editAtRandom(String branch) {
    // With so few values, many an edit puts one back.
    String fact = site.world.pick(FACTS);
    int values = fact.startsWith("r") ? 3 : 2;
    long old = requireNonNull(head(branch).facts.get(fact));
    set(branch, fact, (old + site.world.random().nextInt(1, values)) % values);
  }

  void takeRandomStep() {
    World world = site.world;
    String branch = world.pick(List.copyOf(heads.keySet()));
    int dice = world.random().nextInt(100);
    if (heads.size() < 2 || (heads.size() < 4 && dice < 30)) {
      fork(branch, "b" + steps.size());
    } else if (dice < 45) {
      merge(world.pick(others(branch)), branch);
    } else if (dice < 58) {
      merge(branch, world.pick(others(branch)));
    } else if (dice < 63) {
      age();
    } else if (dice < 68 && !branch.equals("main")) {
      delete(branch);
    } else {
      editAtRandom(branch);
    }
  }

  /** Lets retention pass, the janitor release pins, and the collector free what they held. */
  void age() {
    steps.add("age");
    site.age();
    site.world.sleep(61_000);
    site.age();
  }

  void fork(String parent, String name) {
    steps.add("fork " + parent + " as " + name);
    site.branch(parent).fork(name);
    heads.put(name, head(parent));
  }

  void tag(String branch, String name) {
    steps.add("tag " + branch + " as " + name);
    long stamp = site.branch(branch).latestStamp();
    site.client.call(
        BranchesGrpc.getCreateTagMethod(),
        Tag.newBuilder().setBranch(branch).setName(name).setStamp(stamp).build());
    tags.put(name, new Tagged(branch, stamp, head(branch)));
  }

  void forkTag(String tag, String name) {
    steps.add("fork the tag " + tag + " as " + name);
    Tagged tagged = requireNonNull(tags.get(tag));
    site.branch(tagged.branch()).forkAt(name, tagged.stamp());
    heads.put(name, tagged.head());
  }

  void delete(String name) {
    steps.add("delete " + name);
    site.client.call(
        BranchesGrpc.getDeleteBranchMethod(), BranchName.newBuilder().setName(name).build());
    heads.remove(name);
  }

  void set(String branch, String fact, long value) {
    steps.add(branch + ": " + fact + "=" + value);
    site.branch(branch)
        .write(
            tx -> {
              switch (fact.startsWith("r") ? "flow" : fact + value) {
                case "link0" -> tx.unlink("r0", "feeds", "r1");
                case "link1" -> tx.link("r0", "feeds", "r1");
                case "gauge0" -> {
                  tx.unlink("root", "contains", "gauge");
                  tx.delete("gauge");
                }
                case "gauge1" -> {
                  tx.create("gauge", "Gauge", Map.of());
                  tx.link("root", "contains", "gauge");
                }
                default -> tx.set(fact, Map.of("flow", value));
              }
            });
    Map<String, Long> facts = new HashMap<>(head(branch).facts);
    facts.put(fact, value);
    heads.put(branch, new Commit(facts, head(branch)));
  }

  void merge(String source, String target) {
    Side prefer = site.world.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
    steps.add("merge " + source + " into " + target + " for " + prefer);
    MergeRequest.Builder request =
        request(source, target)
            .setPrefer(prefer)
            .setPieceRecords(site.world.pick(List.of(0, 0, 0, 2)));
    List<MergeConflict> listed = send(site, request).getConflictsList();
    Set<String> reported = listed.stream().map(History::fact).collect(Collectors.toSet());

    Commit from = head(source);
    Commit into = head(target);
    List<Commit> bases = from.basesWith(into);
    Map<String, Long> base = from.virtualBaseWith(into).facts;
    Map<String, Long> merged = new HashMap<>(into.facts);
    Set<String> conflicts = new TreeSet<>();
    for (String fact : FACTS) {
      Long ours = requireNonNull(from.facts.get(fact));
      Long theirs = requireNonNull(into.facts.get(fact));
      // Only where the bases differ may there be a conflict that Git would not have.
      boolean wary = reported.contains(fact) && differ(bases, fact);
      if (!ours.equals(theirs) && (wary || !ours.equals(base.get(fact)))) {
        boolean clean = !wary && theirs.equals(base.get(fact));
        merged.put(fact, clean || prefer == Side.SOURCE ? ours : theirs);
        if (!clean) {
          conflicts.add(fact);
        }
      }
    }
    if (!into.holds(from) && (conflicts.isEmpty() || prefer != Side.NEITHER)) {
      heads.put(target, new Commit(merged, into, from));
    }
    assertThat(stored(target)).isEqualTo(head(target).facts);
    assertThat(reported).isEqualTo(conflicts);
  }

  private static boolean differ(List<Commit> commits, String fact) {
    return commits.stream().map(commit -> commit.facts.get(fact)).distinct().count() > 1;
  }

  private static String fact(MergeConflict conflict) {
    if (!conflict.getKind().equals("link")) {
      return conflict.getId();
    }
    return conflict.getId().equals("root") ? "gauge" : "link";
  }

  Map<String, Long> stored(String branch) {
    Graph graph = site.graph(branch);
    long gauges = graph.entities().containsKey("gauge") ? 1 : 0;
    return Map.of(
        "r0",
        requireNonNull(graph.entities().get("r0")).number("flow"),
        "r1",
        requireNonNull(graph.entities().get("r1")).number("flow"),
        "gauge",
        gauges,
        "link",
        graph.links().size() - 2 - gauges);
  }

  List<String> others(String branch) {
    return heads.keySet().stream().filter(name -> !name.equals(branch)).toList();
  }

  /** An erased branch keeps its row for five minutes. */
  long storedBranches() {
    site.world.sleep(300_000);
    site.client.collect(false);
    return catalog().branches().count();
  }

  CatalogView catalog() {
    site.world.sleep(1000);
    return site.cluster.node(0).gateway().catalog().view();
  }

  private Commit head(String branch) {
    return requireNonNull(heads.get(branch));
  }
}
