package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.Manifest;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Shapes;
import org.branchgraph.sim.world.World;
import org.branchgraph.torture.check.Verdict;
import org.branchgraph.torture.study.Site;
import org.branchgraph.torture.study.Study;

/**
 * Merges, backs up and restores beside the other users and the collector. The client and its
 * three-way judge are those of {@code torture}. The campaign's own history shows that the merges
 * into {@code main} change nothing else, and that a restored {@code main} is that of the backup.
 */
final class Studies {
  private static final String PREFIX = "study-";
  private static final String NO_BASE = "may have lost part of the last merge, and both sides";

  private final World world;
  private final SimCluster cluster;
  private final int main;
  private final History history;
  private final boolean collects;
  private final org.branchgraph.torture.check.History record =
      new org.branchgraph.torture.check.History();
  private int names;

  Studies(SimCluster cluster, int main, History history, boolean collects) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.main = main;
    this.history = history;
    this.collects = collects;
  }

  static boolean owns(String id) {
    return id.startsWith(PREFIX);
  }

  void runOne(boolean restores) {
    Site site = new SimSite(cluster, cluster.client(), collects);
    Site.Backups backups = restores ? new Chunks(site) : null;
    try {
      new Study(PREFIX + names++, site, backups, record, world.random()).run();
    } catch (ClientError error) {
      // The study ends at the refusal, and all its steps so far are judged.
      if (!world.expectsQuarantines() || !String.valueOf(error.getMessage()).contains(NO_BASE)) {
        throw error;
      }
    }
  }

  void judge() {
    var demands = new Verdict.Demands(Duration.ZERO, Map.of(), Set.of());
    assertThat(Verdict.of(record, demands).violations()).as("what the studies show").isEmpty();
  }

  /** Backups in memory. */
  private final class Chunks implements Site.Backups {
    private final Site source;
    private final List<ByteString> chunks = new ArrayList<>();
    private final List<Manifest> manifests = new ArrayList<>();
    private long stamp;
    private long beganMillis;

    Chunks(Site source) {
      this.source = source;
    }

    @Override
    public void take(List<String> branches) {
      beganMillis = world.millis();
      Pump.Backup backup =
          new Pump(source.remote(), new SimWorkers(world, 2))
              .backup(branches, stamp, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()));
      manifests.add(backup.manifest());
      stamp = backup.manifest().getStamp();
    }

    @Override
    public Site restore() {
      long retention = cluster.spec().rules().getRetentionMillis();
      SimCluster fresh =
          SimCluster.start(world, Shapes.any(world).named("r").withRetention(retention));
      Site site = new SimSite(fresh, fresh.client(), collects);
      new Restore(chunks.stream().map(StoredChunk::of).toList(), manifests)
          .into(site.remote(), new SimWorkers(world, 2), moved -> {});

      Graph graph = fresh.client().branch("main").read(History.EVERYTHING.ask());
      history.reflections.add(new History.Reflection(main, stamp, graph, beganMillis));
      return site;
    }
  }
}
