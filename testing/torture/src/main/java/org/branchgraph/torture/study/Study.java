package org.branchgraph.torture.study;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.check.Event.Census;
import org.branchgraph.torture.check.Event.Standing;
import org.branchgraph.torture.check.History;
import org.branchgraph.torture.check.Step;
import org.branchgraph.torture.check.Step.Side;
import org.jspecify.annotations.Nullable;

/**
 * Edits a plot on a trunk and its forks, and merges them into each other. The trunk is {@code
 * main}, where all other clients work too, or a fork of it. Given backups, the study moves to a
 * restored cluster between two merges. It records what it saw, and judges nothing.
 */
public final class Study {
  private static final String MAIN = "main";
  private static final String TAG = "kept";
  private static final int PASSES_MAX = 6;

  /** A base may be gone after a longer chain of merges. */
  private static final int MERGES_MAX = 4;

  private final String name;
  private final Site home;
  private final History history;
  private final RandomGenerator random;
  private final Plot plot;
  private final String trunk;
  private final List<String> forks = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private Site site;
  private Site.@Nullable Backups backups;

  /**
   * @param name begins the ids of its entities and the names of its branches
   */
  public Study(
      String name,
      Site site,
      Site.@Nullable Backups backups,
      History history,
      RandomGenerator random) {
    this.name = name;
    this.home = site;
    this.site = site;
    this.backups = backups;
    this.history = history;
    this.random = random;
    this.plot = new Plot(name);
    this.trunk = random.nextInt(3) == 0 ? MAIN : name + "-trunk";
  }

  public void run() {
    try {
      if (!trunk.equals(MAIN)) {
        fork(trunk, MAIN);
      }
      edit(trunk, plot.create());
      switch (site.collects() ? random.nextInt(9) : random.nextInt(3)) {
        case 2 -> cutARingOff();
        case 3 -> adoptARing();
        case 4 -> holdARing();
        case 6 -> linkAnInheritedRing();
        case 7, 8 -> changeARingAndDropIt();
        default -> mergeAtRandom();
      }
      if (trunk.equals(MAIN)) {
        home.commit(MAIN, plot.abandon().edits());
      }
    } finally {
      history.add(new Event.Study(name, List.copyOf(steps)));
      var made = new Branches(home.remote(), random);
      forks.forEach(made::delete);
    }
  }

  /** Among three, merges can have several bases, and conflict over what others wrote on main. */
  private void mergeAtRandom() {
    List<String> sides = new ArrayList<>(List.of(trunk, fork(name + "-a", trunk)));
    if (!trunk.equals(MAIN)) {
      sides.forEach(this::scramble);
      sides.add(fork(name + "-b", sides.get(random.nextInt(2))));
    }
    int merges = sides.size() > 2 ? MERGES_MAX : 2 * MERGES_MAX;
    int beforeRestore = random.nextInt(1, merges);
    for (int done = 0; done < merges; done++) {
      if (done == beforeRestore) {
        restore();
      }
      int source = random.nextInt(sides.size());
      merge(
          sides.get(source), sides.get((source + random.nextInt(1, sides.size())) % sides.size()));
    }
  }

  /** Each side removes one of the ring's two anchors. */
  private void cutARingOff() {
    String fork = handOverARing();
    edit(trunk, plot.anchor(1, true));
    merge(trunk, fork);
    edit(trunk, plot.anchor(0, false));
    edit(fork, plot.anchor(1, false));
    restore();
    MergeResult result = branches().merge(request(fork, trunk, Side.NEITHER));
    steps.add(new Step.CuttingMerge(fork, trunk, result.getStamp() != 0));
    look(trunk);
  }

  /** The trunk anchors a ring that it got from a fork, and the fork's collector takes it there. */
  private void adoptARing() {
    String fork = handOverARing();
    edit(trunk, plot.anchor(1, true));
    dropRing(fork);
    merge(fork, trunk);
    census(trunk, Standing.REACHABLE, countRing(trunk));
  }

  /**
   * One side adds a spur to the ring or removes it, and lets the ring be collected. The other
   * anchors the ring. Whichever way they are merged, the spur is as the first left it.
   */
  private void changeARingAndDropIt() {
    String fork = handOverARing();
    String dropper = random.nextBoolean() ? fork : trunk;
    String keeper = dropper.equals(fork) ? trunk : fork;
    boolean removes = random.nextBoolean();
    edit(dropper, plot.createSpur());
    if (removes) {
      merge(dropper, keeper);
      edit(dropper, plot.removeSpur());
    }
    edit(keeper, plot.anchor(1, true));
    dropRing(dropper);
    String target = random.nextBoolean() ? fork : trunk;
    merge(target.equals(fork) ? trunk : fork, target);
    census(target, Standing.REACHABLE, countRing(target));
    long links =
        site.read(target, 0, plot.ring()).stream()
            .flatMap(one -> one.links().stream())
            .filter(link -> link.target().equals(plot.spur()))
            .count();
    long contents =
        site.read(target, 0, List.of(plot.spur())).stream()
            .filter(spur -> !spur.entity().content().isEmpty())
            .count();
    String group = name + "'s spur on " + target;
    history.add(
        removes
            ? new Census(group, Standing.REACHABLE, links, 0)
            : new Census(group, Standing.REACHABLE, links + contents, 2));
  }

  /** The merge cuts the ring off in the trunk too, where a transaction has read it. */
  private void holdARing() {
    String fork = handOverARing();
    dropRing(fork);
    long[] found = new long[1];
    Runnable meanwhile =
        () -> {
          merge(fork, trunk);
          site.awaitPass();
          found[0] = countRing(trunk);
        };
    Plot.Change anchor = plot.anchor(1, true);
    Site.Hold hold = site.hold(trunk, plot.ring().getFirst(), meanwhile, anchor.edits());
    if (hold != Site.Hold.LOST) {
      census(trunk, Standing.HELD, hold == Site.Hold.COMMITTED ? found[0] : 0);
    }
  }

  /** A fork anchors garbage that it inherited, after the trunk's collector has taken it. */
  private void linkAnInheritedRing() {
    edit(trunk, plot.createRing());
    edit(trunk, plot.anchor(0, false));
    String fork = fork(name + "-a", trunk);
    awaitCollected(trunk);
    Plot.Change anchor = plot.anchor(1, true);
    if (site.hold(fork, plot.ring().getFirst(), () -> {}, anchor.edits()) == Site.Hold.COMMITTED) {
      steps.add(new Step.Edited(fork, anchor.writes()));
      String target = random.nextBoolean() ? fork : trunk;
      merge(target.equals(fork) ? trunk : fork, target);
      census(target, Standing.REACHABLE, countRing(target));
    }
  }

  private String handOverARing() {
    String fork = fork(name + "-a", trunk);
    edit(fork, plot.createRing());
    merge(fork, trunk);
    if (random.nextInt(3) == 0) {
      restore();
    }
    return fork;
  }

  private void dropRing(String branch) {
    edit(branch, plot.anchor(0, false));
    awaitCollected(branch);
  }

  /** Faults and other forks can keep it there, and then the study is only a milder one. */
  private void awaitCollected(String branch) {
    for (int passes = 0; passes < PASSES_MAX && countRing(branch) > 0; passes++) {
      site.awaitPass();
    }
    census(branch, Standing.GARBAGE, countRing(branch));
    restore();
  }

  /** Changes both sides first. If conflicts stop the merge, it is made again with a preference. */
  private void merge(String source, String target) {
    scramble(source);
    scramble(target);
    Side prefer = random.nextBoolean() ? Side.SOURCE : Side.TARGET;
    if (random.nextBoolean() || !merge(source, target, Side.NEITHER)) {
      merge(source, target, prefer);
    }
  }

  private boolean merge(String source, String target, Side prefer) {
    MergeResult result = branches().merge(request(source, target, prefer));
    Set<String> conflicts = new TreeSet<>();
    result.getConflictsList().forEach(conflict -> conflicts.add(plot.subjectOf(conflict)));
    steps.add(new Step.Merged(source, target, prefer, conflicts, result.getStamp() != 0));
    look(target);
    return result.getStamp() != 0;
  }

  private MergeRequest.Builder request(String source, String target, Side prefer) {
    var request = MergeRequest.newBuilder().setSource(source).setTarget(target);
    request.setPrefer(MergeRequest.Side.valueOf(prefer.name()));
    // A merge in pieces holds its target, which on main would stop every other client.
    if (!trunk.equals(MAIN) && random.nextInt(4) == 0) {
      request.setPieceRecords(2);
    }
    return request;
  }

  /** Takes a full backup and maybe a later one, and goes on with what they restore, once. */
  private void restore() {
    if (backups == null) {
      return;
    }
    String fork = forks.getLast();
    branches().tag(fork, TAG);
    steps.add(new Step.Forked(fork + "@" + TAG, fork));
    scramble(fork);
    List<String> all = Stream.concat(Stream.of(MAIN), forks.stream()).toList();
    if (random.nextBoolean()) {
      backups.take(all);
      scramble(fork);
    }
    branches().alter(fork, List.of("admin"), Duration.ofDays(1));
    backups.take(all);
    Map<String, String> settings = branches().settings(all);
    site = backups.restore();
    backups = null;
    steps.add(new Step.Restored(settings, branches().settings(all)));
    forks.forEach(this::look);
    look(trunk);
    branches().tags(fork).forEach((tag, stamp) -> look(fork + "@" + tag, fork, stamp));
  }

  private String fork(String fork, String parent) {
    branches().fork(fork, parent);
    forks.add(fork);
    steps.add(new Step.Forked(fork, parent));
    return fork;
  }

  private void scramble(String branch) {
    edit(branch, plot.scramble(look(branch), random));
  }

  private void edit(String branch, Plot.Change change) {
    site.commit(branch, change.edits());
    steps.add(new Step.Edited(branch, change.writes()));
  }

  private Map<String, Long> look(String branch) {
    return look(branch, branch, 0);
  }

  private Map<String, Long> look(String label, String branch, long at) {
    Map<String, Long> cells = plot.cellsOf(site.read(branch, at, plot.ids()));
    steps.add(new Step.Seen(label, cells));
    return cells;
  }

  private long countRing(String branch) {
    return site.read(branch, 0, plot.ring()).stream()
        .mapToLong(
            one ->
                1 + one.links().stream().filter(link -> !link.target().equals(plot.spur())).count())
        .sum();
  }

  private void census(String branch, Standing standing, long found) {

    String group = name + "'s ring on " + branch + (site.equals(home) ? "" : " after a restore");
    history.add(new Census(group, standing, found, Plot.RING_RECORDS));
  }

  private Branches branches() {
    return new Branches(site.remote(), random);
  }
}
