package org.branchgraph.torture.work;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.bench.Scratch;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.study.Site;
import org.branchgraph.torture.study.Study;
import org.jspecify.annotations.Nullable;

/** Clients that do one {@link Study} after another. */
public final class Studies {
  private static final Duration GAP = Duration.ofMillis(500);

  /** On a shared cluster, each merge of {@code main} brings all that others wrote meanwhile. */
  private static final Duration OVERTIME = Duration.ofSeconds(15);

  private final AtomicInteger cutShort = new AtomicInteger();
  private final Recorder recorder;
  private final ClientSite site;
  private final SplittableRandom seeds;

  public Studies(
      Recorder recorder,
      Database database,
      Duration retention,
      boolean shared,
      SplittableRandom seeds) {
    this.recorder = recorder;
    this.site =
        new ClientSite(database, retention, () -> shared && recorder.hasBeenStoppedFor(OVERTIME));
    this.seeds = seeds;
  }

  /** How many were left at a merge after the run's end. All their earlier steps are judged. */
  public int cutShort() {
    return cutShort.get();
  }

  public List<Runnable> loops(int count) {
    return Stream.generate(seeds::split)
        .limit(count)
        .map(random -> recorder.loop("a study", GAP, () -> study(null, random)))
        .toList();
  }

  /**
   * A client whose studies move to a new local cluster by {@code backup} and {@code restore}.
   *
   * @param config of the cluster under test
   * @param audit reads a restored cluster, and is told the stamp of its backup
   */
  public Runnable restoringLoop(
      CommandLine commands, Path config, ObjLongConsumer<Database> audit) {
    SplittableRandom random = seeds.split();
    ClusterSpec spec =
        ClusterSpec.defaults().withNodes(1).withRetention(site.retention().toSeconds() + "s");
    return recorder.loop(
        "a restore",
        GAP,
        () -> {
          try (var scratch = new Scratch(0)) {
            LocalCluster spare = scratch.start(List.of(spec)).getFirst();
            try (Database database = spare.connect()) {
              study(new Folders(commands, config, spare, database, audit), random);
              Mirrors.inspector(database)
                  .check(List.of("*"))
                  .problems()
                  .forEach(
                      problem -> recorder.surprise("after a restore, check found: " + problem));
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void study(Site.@Nullable Backups backups, SplittableRandom random) {
    String name = recorder.name("study" + recorder.nextId());
    try {
      new Study(name, site, backups, recorder.history(), random).run();
    } catch (ClientSite.Overdue e) {
      cutShort.incrementAndGet();
    } catch (RuntimeException e) {
      recorder.surprise(name + " failed: " + e);
    }
  }

  /** Backups in folders beside the cluster that they are restored on. */
  private final class Folders implements Site.Backups {
    private final CommandLine commands;
    private final Path config;
    private final LocalCluster spare;
    private final Database database;
    private final ObjLongConsumer<Database> audit;
    private final List<String> folders = new ArrayList<>();
    private long stamp;

    Folders(
        CommandLine commands,
        Path config,
        LocalCluster spare,
        Database database,
        ObjLongConsumer<Database> audit) {
      this.commands = commands;
      this.config = config;
      this.spare = spare;
      this.database = database;
      this.audit = audit;
    }

    @Override
    public void take(List<String> branches) {
      folders.add(spare.dir().resolve("backup-" + folders.size()).toString());
      List<String> backup =
          new ArrayList<>(List.of("backup", "--config=" + config, "--out=" + folders.getLast()));
      branches.forEach(branch -> backup.add("--branch=" + branch));
      if (stamp != 0) {
        backup.add("--since=" + stamp);
      }
      long began = System.nanoTime();
      stamp = commands.run(backup);
      recorder.history().add(new Event.Backup("main", began, stamp));
    }

    @Override
    public Site restore() {
      commands.run(
          Stream.concat(Stream.of("restore", "--config=" + spare.clientConfig()), folders.stream())
              .toList());
      audit.accept(database, stamp);
      return new ClientSite(database, site.retention(), site.isOverdue());
    }
  }
}
