package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.sync.PlainStore.Array;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/**
 * A random history of files and arrays on {@code main} and two forks, beside collection, syncs,
 * restores and crashes. Values are drawn from few, so that chunks are shared and come back.
 */
final class FileHistory {
  private static final List<String> IDS = List.of("dem", "results");
  private static final List<String> FORKS = List.of("wet", "dry");
  private static final List<String> BRANCHES = List.of("main", "wet", "dry");
  private static final List<String> ARRAYS = List.of("q", "h", "v");
  private static final List<String> FILES =
      List.of("", "a", "b", "aabbcc", "aaxxcc", "aabbyy", "aabbc", "ccbbaa");

  private record Made(
      String branch,
      CommitRange range,
      boolean isTagged,
      Map<String, PlainStore> before,
      Map<String, PlainStore> after) {}

  final List<String> steps = new ArrayList<>();
  private final World world;
  private final Choices choices;
  private final BlindWriter blindWriter;
  private final boolean releases;
  private final Map<String, Map<String, PlainStore>> branches = new TreeMap<>();

  /** Of each fork and main. */
  private final Map<String, Map<String, PlainStore>> bases = new TreeMap<>();

  private final List<Made> commits = new ArrayList<>();
  private Site site;
  private Site partner;

  /**
   * @param releases whether the collector takes whole stores too. The model cannot say what then
   *     exists, so it follows the cluster, and checks only that what exists is whole.
   */
  FileHistory(World world, boolean releases) {
    this.world = world;
    this.releases = releases;
    choices = new Choices(world.seed());
    blindWriter = new BlindWriter(world.seed());
    site = new Site(world, SimSpec.of(world.seed() % 5 == 3 ? 3 : 1).withRetention(20_000));
    partner = new Site(world, SimSpec.of(1).named("partner"));
    branches.put("main", Map.of());
    for (int i = 0; i < 3; i++) {
      edit("main");
    }
    for (String fork : FORKS) {
      site.branch("main").fork(fork);
      branches.put(fork, branches.get("main"));
      bases.put(fork, branches.get("main"));
    }
    commits.clear();
  }

  void takeRandomStep() {
    String branch = choices.pick(BRANCHES);
    String fork = choices.pick(FORKS);
    int dice = choices.random().nextInt(100);
    if (dice < 48) {
      edit(branch);
    } else if (dice < 68) {
      boolean up = choices.chance(0.5);
      merge(fork, up ? fork : "main", up ? "main" : fork);
    } else if (dice < 73) {
      rebase(fork);
    } else if (dice < 86 && !commits.isEmpty()) {
      replay(choices.pick(commits), branch);
    } else if (dice < 94) {
      age();
    } else if (dice < 96) {
      sync();
    } else if (dice < 98) {
      crash();
    } else {
      steps.add("restore");
      site = site.restoredAs("restored" + steps.size());
      partner = new Site(world, SimSpec.of(1).named("partner" + steps.size()));
      commits.removeIf(made -> !made.isTagged());
      BRANCHES.forEach(this::verify);
    }
  }

  void writeBlindly() {
    String branch = BRANCHES.get(steps.size() % BRANCHES.size());
    steps.add(branch + " gets " + blindWriter.write(site, branch));
    verifyAll();
  }

  private void edit(String branch) {
    String id = choices.pick(IDS);
    Map<String, PlainStore> before = branches.get(branch);
    PlainStore was = before.getOrDefault(id, PlainStore.EMPTY);
    PlainStore is = before.containsKey(id) && choices.chance(0.07) ? null : changed(was);
    steps.add("%s has %s = %s".formatted(branch, id, is));
    boolean isTagged = choices.chance(0.3);
    long start = mark(branch, isTagged);
    List<Edit> edits = new ArrayList<>();
    if (releases && is != null && choices.chance(0.2)) {
      steps.add("after a put");
      site.branch(branch).write(tx -> tx.put(id, "Store", Map.of(), ByteString.EMPTY));
    }
    SimTransaction tx = site.branch(branch).strong();
    tx.get(id);
    if (is == null) {
      edits.add(Edit.newBuilder().setDelete(id).build());
    } else {
      edits.addAll(new ChunkClient(site.branch(branch)).upload(id, was, is));
      if (choices.chance(0.05)) {
        steps.add("which is uploaded slowly");
        site.age();
        commits.removeIf(made -> !made.isTagged());
      }
      if (releases && choices.chance(0.3)) {
        steps.add("and released");
        edits.add(Edit.newBuilder().setRelease(id).build());
      }
    }
    if (choices.chance(0.05)) {
      steps.add("which is abandoned");
      tx.rollback();
      verifyAll();
      return;
    }
    edits.forEach(tx::edit);
    // A range from before the upload has the chunks' own commits too.
    long after = isTagged ? start : tx.commit() - 1;
    long last = isTagged ? tag(branch, tx.commit()) : after + 1;
    branches.put(branch, PlainStore.with(before, id, is));
    CommitRange range = CommitRange.newBuilder().setAfter(after).setLast(last).build();
    commits.add(new Made(branch, range, isTagged, before, branches.get(branch)));
    verifyAll();
    if (!releases) {
      verifyDiff(commits.getLast(), id);
    }
  }

  private PlainStore changed(PlainStore store) {
    String name = choices.pick(ARRAYS);
    Array array = store.arrays().get(name);
    int length = store.arrays().values().stream().mapToInt(Array::length).findAny().orElse(3);
    int dice = choices.random().nextInt(100);
    if (dice < 25) {
      return new PlainStore(choices.pick(FILES), store.note(), store.arrays());
    } else if (dice < 30) {
      return new PlainStore(store.file(), choices.pick(List.of("x", "y")), store.arrays());
    } else if (array == null || dice < 38) {
      Array empty = new Array(choices.pick(List.of("f", "i")), 0, Map.of());
      return store.with(name, extended(empty, length));
    } else if (dice < 44) {
      return store.with(name, null);
    } else if (dice < 54) {
      Map<String, Array> longer = new TreeMap<>(store.arrays());
      longer.replaceAll((_, each) -> extended(each, length + 1));
      return new PlainStore(store.file(), store.note(), longer);
    }
    String chunk = !releases && choices.chance(0.15) ? null : chunk(array);
    return store.with(name, array.with(choices.random().nextInt(length), chunk));
  }

  private Array extended(Array array, int length) {
    Array longer = new Array(array.dataType(), length, array.chunks());
    for (int index = array.length(); index < length; index++) {
      longer = longer.with(index, chunk(array));
    }
    return longer;
  }

  private String chunk(Array array) {
    return array.dataType() + choices.pick(List.of("0", "1", "2", "345"));
  }

  private long mark(String branch, boolean isTagged) {
    return isTagged ? tag(branch, site.branch(branch).latestStamp()) : 0;
  }

  private long tag(String branch, long stamp) {
    site.tag(branch, "t" + stamp + "-" + steps.size(), stamp);
    return stamp;
  }

  private void merge(String fork, String source, String target) {
    Map<String, PlainStore> merged = branches.get(source);
    if (run("merge", source, target, bases.get(fork), merged, branches.get(target), it -> it)) {
      bases.put(fork, merged);
    }
  }

  private void rebase(String fork) {
    Map<String, PlainStore> main = branches.get("main");
    if (run(
        "rebase", fork, fork, bases.get(fork), branches.get(fork), main, it -> it.setRebaseAt(0))) {
      bases.put(fork, main);
    }
  }

  private void replay(Made made, String branch) {
    Map<String, PlainStore> target = branches.get(branch);
    String which = " of " + made.before() + " -> " + made.after();
    if (!made.branch().equals(branch)) {
      run(
          "pick" + which,
          made.branch(),
          branch,
          made.before(),
          made.after(),
          target,
          it -> it.setPick(made.range()));
    } else if (choices.chance(0.8)) {
      run(
          "revert" + which,
          branch,
          branch,
          made.after(),
          made.before(),
          target,
          it -> it.setRevert(made.range()).setRevertAll(true));
    } else {
      steps.add("reset " + branch + " to " + made.before());
      new Commits(site).reset(branch, made.range().getAfter());
      branches.put(branch, made.before());
      verifyAll();
    }
  }

  /** Returns whether it went through. */
  private boolean run(
      String what,
      String from,
      String into,
      Map<String, PlainStore> base,
      Map<String, PlainStore> source,
      Map<String, PlainStore> target,
      UnaryOperator<MergeRequest.Builder> kind) {
    Side prefer = choices.pick(List.of(Side.NEITHER, Side.SOURCE, Side.TARGET));
    steps.add("%s from %s into %s, %s".formatted(what, from, into, prefer));
    PlainStore.Merge model = new PlainStore.Merge(prefer == Side.SOURCE);
    Map<String, PlainStore> merged = model.of(base, source, target);
    MergeResult result = new Commits(site).run(from, into, it -> kind.apply(it.setPrefer(prefer)));
    if (!releases) {
      assertThat(result.getConflictsList().stream().map(MergeConflict::getId).distinct())
          .as("%s, of\n%s\n%s\n%s", result, base, source, target)
          .containsExactlyInAnyOrderElementsOf(model.conflicts);
    }
    if (result.getStamp() != 0) {
      branches.put(into, merged);
      assertThat(releases ? 0 : result.getEntities())
          .isEqualTo(
              IDS.stream()
                  .filter(id -> !releases && !Objects.equals(merged.get(id), target.get(id)))
                  .count());
    }
    verifyAll();
    return result.getStamp() != 0;
  }

  private void age() {
    steps.add("age");
    site.age();
    commits.removeIf(made -> !made.isTagged());
    verifyAll();
  }

  private void sync() {
    steps.add("sync");
    new Pump(site.client.remote(), site.workers)
        .sync(partner.client.remote(), "", List.of("*"), choices.pick(List.of(0, 5)), _ -> {});
    BRANCHES.forEach(
        branch -> assertThat(read(partner, "origin/" + branch)).isEqualTo(read(site, branch)));
  }

  private void crash() {
    steps.add("crash");
    SimNode node = choices.pick(site.cluster.nodes());
    node.crash();
    node.start();
    site.cluster.awaitHealthy();
    // The cluster's clock may leap.
    commits.removeIf(made -> !made.isTagged());
  }

  private void verifyAll() {
    BRANCHES.stream().filter(branches::containsKey).forEach(this::verify);
  }

  private void verify(String branch) {
    Map<String, PlainStore> found = read(site, branch);
    if (releases) {
      branches.put(branch, found);
    }
    assertThat(found).as(branch).isEqualTo(branches.get(branch));
    for (PlainStore store : found.values()) {
      assertThat(FILES).contains(store.file());
      assertThat(store.arrays().values().stream().map(Array::length).distinct()).hasSizeLessThan(2);
      for (Array array : store.arrays().values()) {
        assertThat(array.chunks().values()).allMatch(chunk -> chunk.startsWith(array.dataType()));
        assertThat(array.chunks().keySet()).allMatch(index -> index < array.length());
        assertThat(!releases || array.chunks().size() == array.length()).as("%s", array).isTrue();
      }
    }
  }

  private static Map<String, PlainStore> read(Site site, String branch) {
    Map<String, PlainStore> found = new TreeMap<>();
    site.branch(branch)
        .write(tx -> IDS.forEach(id -> found.compute(id, (_, _) -> ChunkClient.read(tx, id))));
    return found;
  }

  private void verifyDiff(Made made, String id) {
    DiffPage diff =
        new Commits(site).diff(made.branch(), made.range().getAfter(), made.range().getLast());
    boolean differs = !made.before().equals(made.after());
    assertThat(diff.getLinksList()).isEmpty();
    assertThat(diff.getEntitiesList())
        .extracting(EntityChange::getId)
        .isEqualTo(differs ? List.of(id) : List.of());
    Set<String> wanted = new HashSet<>();
    for (String name : ARRAYS) {
      Map<Integer, String> was = chunks(made.before().get(id), name);
      Map<Integer, String> is = chunks(made.after().get(id), name);
      if (!was.equals(is)) {
        int written = Sets.difference(is.entrySet(), was.entrySet()).size();
        wanted.add(name + written + "-" + Sets.difference(was.keySet(), is.keySet()).size());
      }
    }
    assertThat(
            diff.getEntitiesList().stream()
                .flatMap(change -> change.getArraysList().stream())
                .map(it -> it.getArray() + it.getChunksWritten() + "-" + it.getChunksRemoved()))
        .containsExactlyInAnyOrderElementsOf(wanted);
  }

  private static Map<Integer, String> chunks(@Nullable PlainStore store, String name) {
    return store != null && store.arrays().get(name) instanceof Array it ? it.chunks() : Map.of();
  }

  /** Once nothing uses them, all chunks go. */
  void deleteAll() {
    site.assertSound();
    FORKS.forEach(site.client::deleteBranch);
    site.age();
    site.branch("main")
        .write(tx -> IDS.stream().filter(id -> tx.get(id) != null).forEach(tx::delete));
    site.age();
    List<Entity> left = site.branch("main").read(SimTransaction::scan);
    assertThat(left).extracting(Entity::getId).noneMatch(Chunks::isChunk);
  }
}
