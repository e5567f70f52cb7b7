package org.branchgraph.core.sync.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Comparators;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.Descent;
import org.branchgraph.api.Range;
import org.branchgraph.api.Run;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.OldImports;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.view.Layer;

/** Facts about runs. */
public final class Runs {
  private static final int STOPS_MAX = 1_000_000;

  private Runs() {}

  public static long stamp(Run run) {
    return run.getStopsList().getLast();
  }

  /** The first stop that has a version with this stamp. */
  public static long stopOf(List<Long> stops, long stamp) {
    int found = Collections.binarySearch(stops, stamp);
    return stops.get(found < 0 ? -found - 1 : found);
  }

  /** Its records have later stamps. */
  public static long since(Run run) {
    return continues(run) ? run.getBaseStamp() : 0;
  }

  /** It stands for all of the request's, in a queue. */
  public static SourceBranch firstBranch(CutRequest request) {
    return request.getPiecesCount() == 0
        ? SourceBranch.getDefaultInstance()
        : request.getPieces(0).getRun().getBranch();
  }

  public static boolean isNamed(Run run) {
    return !run.getName().isEmpty();
  }

  /** Whether its base is an earlier stamp of the same branch. */
  public static boolean continues(Run run) {
    return run.getBase().equals(run.getBranch());
  }

  public static String mirrorName(String origin, Run run) {
    return origin + "/" + run.getName();
  }

  /** What this cluster is called in runs and holdings; never 0. */
  public static long cluster(CatalogView catalog) {
    return Hashing.xxh3_64().hashBytesToLong(NodeRoster.clusterId(catalog).getBytes(UTF_8)) | 1;
  }

  public static SourceBranch identity(long cluster, Branch branch) {
    return SourceBranch.newBuilder()
        .setCluster(cluster)
        .setId(branch.getId())
        .setForkedAt(branch.getForkedAt())
        .build();
  }

  /** What every run of the branch says about it. */
  public static Run.Builder describe(CatalogView catalog, Branch branch) {
    Descents descents = new Descents(catalog);
    Layer origin = Snapshots.origin(catalog, branch);
    // The partner may have a mirror's copy from chunks of format 1, under the mirror's own id.
    boolean forksMirror =
        !branch.getMirror() && origin != null && Snapshots.branch(catalog, origin.id()).getMirror();
    Descent descent = forksMirror ? descents.withAncestors(branch) : descents.of(branch);
    return Run.newBuilder()
        .setBranch(identity(cluster(catalog), branch))
        .setDescent(descent.toBuilder().setRemainsKeptAfter(KeptRemains.after(catalog, branch)))
        .addAllPredecessors(Predecessors.of(catalog))
        .putAllInheritedUntil(Predecessors.inheritedUntil(catalog, branch))
        .setImportsKeptFrom(OldImports.keptFrom(catalog, branch));
  }

  /** Has the run say of its stops what the copy that they are read from knows. */
  public static Run.Builder handOn(Branch copy, Run.Builder run) {
    List<Long> stops = run.getStopsList();
    run.clearPlannedAt().clearTimelineOf().clearDamagedUntil();
    for (long stop : stops) {
      TimelineStamp mark = TimelineStamp.in(copy, stop);
      run.putTimelineOf(stop, mark.timeline());
      if (mark.timeline() == 0 && mark.plannedAt() != 0) {
        run.putPlannedAt(stop, mark.plannedAt());
      }
    }
    stops.stream()
        .filter(stop -> RevivedMirrors.isDamaged(copy, stop))
        .forEach(stop -> run.putDamagedUntil(stop, RevivedMirrors.damagedUntil(copy, stop)));
    return run;
  }

  /** The run with all its chunks yet to come. */
  public static UnfinishedRun whole(Run.Builder run) {
    return UnfinishedRun.newBuilder().setRun(run).addMissing(Range.getDefaultInstance()).build();
  }

  /** A short name for a message, the same on every node and for any order of its maps. */
  public static String fingerprint(MessageLite message) {
    byte[] bytes = new byte[message.getSerializedSize()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.useDeterministicSerialization();
    try {
      message.writeTo(out);
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
    return HexFormat.of().formatHex(Hashing.xxh3_128().hashBytesTo128Bits(bytes).toByteArray());
  }

  public static void check(Run run) {
    boolean sound =
        run.getStopsCount() > 0
            && run.getStopsCount() <= STOPS_MAX
            && run.hasBase() == run.getBaseStamp() > 0
            && run.getStops(0) > Math.max(0, run.getBaseStamp())
            && Comparators.isInStrictOrder(run.getStopsList(), Long::compare);
    if (!sound) {
      throw INVALID_ARGUMENT.because("a run's stamps must rise from its base");
    } else if (run.hasDescent() && run.getDescent().getOwnCount() == 0) {
      throw INVALID_ARGUMENT.because("a run's descent must say where its commits were made");
    }
    BranchLabels.check(run.getLabelsMap());
  }
}
