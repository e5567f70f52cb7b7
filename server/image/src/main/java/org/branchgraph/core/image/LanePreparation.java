package org.branchgraph.core.image;

import com.google.protobuf.BoolValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.route.Router;

/**
 * Gets a lane that holds forks ready for their load. It learns where the images are, and connects
 * to their holders and to the nodes of the forks' base. Otherwise all its first reads would go to
 * the shards, and each would wait for a handshake, just when every other lane's do too.
 */
final class LanePreparation {
  private static final long CALL_MILLIS = 2000;

  /** Hundreds of lanes dial at once, and heartbeats must still get their share of the machines. */
  private static final int DIALS_AT_ONCE = 3;

  /** A command asks again and again. After this long without a question, it is another's. */
  private static final long COMMAND_GAP_MILLIS = 20_000;

  /** A lane of the node, by its number among those that have shards. */
  private record Place(String node, int lane) {}

  private final Rpc rpc;
  private final Router router;
  private final ImageReader images;
  private final Map<ImageSubjects, Job> jobs = new LinkedHashMap<>();

  private record Job(Promise<Done> work, Deadline forgotten) {}

  LanePreparation(Rpc rpc, Router router, ImageReader images) {
    this.rpc = rpc;
    this.router = router;
    this.images = images;
  }

  /**
   * Prepares the lanes of all replicas of these shards, since a follower may lead at any moment.
   * Returns whether any is still at it. One that does not answer is not waited for.
   */
  static boolean prepareAll(
      Rpc rpc, CatalogView view, List<Shard> shards, List<ImageSubject> subjects) {
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, view)) {
      return false;
    }
    ImageSubjects request = ImageSubjects.newBuilder().addAllSubjects(subjects).build();
    Deadline deadline = rpc.lane().deadline(CALL_MILLIS);
    Map<Place, Promise<BoolValue>> answers = new LinkedHashMap<>();
    for (Shard shard : shards) {
      for (Member member : shard.getMembersList()) {
        if (view.get(CatalogTable.NODES, member.getNode()) instanceof NodeRow node) {
          answers.computeIfAbsent(
              new Place(node.getAddress(), shard.getId() % Math.max(1, node.getShardLanes())),
              at -> rpc.call(at.node(), shard.getId(), ImageCalls.PREPARE_LANE, request, deadline));
        }
      }
    }
    return answers.values().stream()
        .anyMatch(answer -> answer.settle() == null && answer.await().getValue());
  }

  /** Begins if it has not. Returns whether it is still under way. */
  boolean pursue(ImageSubjects request) {
    jobs.values().removeIf(job -> job.work().isDone() && job.forgotten().passed());
    Promise<Done> work =
        jobs.get(request) instanceof Job job
            ? job.work()
            : rpc.lane().start(() -> prepare(request.getSubjectsList()));
    jobs.put(request, new Job(work, rpc.lane().deadline(COMMAND_GAP_MILLIS)));
    return !work.isDone();
  }

  private void prepare(List<ImageSubject> subjects) {
    CatalogView view = router.map();
    Set<String> wanted = new LinkedHashSet<>();
    for (ImageSubject subject : subjects) {
      wanted.addAll(images.lookUp(subject).getHoldersList());
      for (Shard shard : view.shardsOf(subject.getLayer())) {
        shard.getMembersList().forEach(member -> wanted.add(member.getNode()));
      }
    }
    List<String> peers = new ArrayList<>(NodeRoster.present(view));
    peers.retainAll(wanted);
    // Or all lanes would come to each peer at the same moment.
    Collections.shuffle(peers, rpc.lane().random());
    Parallel.forEach(
        rpc.lane(), peers, DIALS_AT_ONCE, peer -> rpc.relays().ping(peer, CALL_MILLIS).settle());
  }
}
