package org.branchgraph.core.collector.sweep;

import static org.branchgraph.core.net.Exchange.CONTROL_SLOT;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.View;

/**
 * Shares a round's {@linkplain Deletion deletions}, which are most of a sweep's work, among the
 * nodes that hold the branch. A deletion needs only ids, and may be repeated.
 */
public final class Deletions {
  private static final Method<DeletionRequest, EntityIds> DELETE =
      new Method<>("sweep.delete", DeletionRequest.parser(), EntityIds.parser());

  private static final int AT_ONCE_MIN = 8;
  private static final int AT_ONCE_MAX = 64;
  private static final int AT_ONCE_PER_NODE = 4;
  private static final long CALL_MILLIS = 30_000;

  private final BranchAccess branch;
  private final Gateway gateway;
  private final DeletionRequest terms;

  /** In the order of their turns. One that fails gets no more. */
  private final Deque<String> nodes = new ArrayDeque<>();

  Deletions(BranchAccess branch, long old, long fenced) {
    this.branch = branch;
    gateway = branch.gateway();
    BranchRef ref = BranchRef.of(branch.branch());
    terms =
        DeletionRequest.newBuilder()
            .setBranch(ref.id())
            .setGeneration(ref.generation())
            .setSnapshot(branch.latest().stamp())
            .setOld(old)
            .setFenced(fenced)
            .build();
    gateway.catalog().view().shardsOf(ref.id()).stream()
        .flatMap(shard -> shard.getMembersList().stream().map(Member::getNode))
        .distinct()
        .filter(node -> !node.equals(gateway.rpc().self()) && gateway.rpc().reaches(node))
        .forEach(nodes::add);
  }

  /** Call it on the control lane. */
  public static void serve(Gateway gateway) {
    gateway
        .rpc()
        .serve(
            DELETE,
            (slot, request) -> {
              BranchRef ref = new BranchRef(request.getBranch(), request.getGeneration());
              Branch branch = gateway.views().branch(ref, gateway.lane().deadline(CALL_MILLIS));
              return delete(new BranchAccess(gateway, branch), request);
            });
  }

  private static EntityIds delete(BranchAccess branch, DeletionRequest request) {
    View view = View.of(branch.gateway().catalog().view(), branch.branch(), request.getSnapshot());
    List<Component> components =
        request.getComponentsList().stream()
            .map(each -> new Component(each.getIdsList().stream().map(Candidate::new).toList()))
            .toList();
    return ids(
        new Deletion(branch, view, request.getOld(), request.getFenced()).delete(components));
  }

  private static EntityIds ids(List<String> ids) {
    return EntityIds.newBuilder().addAllIds(ids).build();
  }

  /**
   * Tells of each batch the ids that went. This node is busy with the survey, so it takes only a
   * lone batch, or what others fail at.
   */
  void run(List<List<Component>> batches, BiConsumer<List<Component>, List<String>> removed) {
    if (batches.size() == 1) {
      nodes.clear();
    }
    int atOnce = Math.clamp((long) AT_ONCE_PER_NODE * nodes.size(), AT_ONCE_MIN, AT_ONCE_MAX);
    Parallel.forEach(
        branch.lane(),
        batches,
        atOnce,
        batch -> removed.accept(batch, deleteAnywhere(batch).getIdsList()));
  }

  private EntityIds deleteAnywhere(List<Component> batch) {
    DeletionRequest.Builder request = terms.toBuilder();
    batch.forEach(
        each -> request.addComponents(ids(Lists.transform(each.members(), member -> member.id))));
    String node = nodes.poll();
    if (node != null) {
      nodes.add(node);
      Promise<EntityIds> reply =
          gateway
              .rpc()
              .call(
                  node, CONTROL_SLOT, DELETE, request.build(), branch.lane().deadline(CALL_MILLIS));
      if (reply.settle() == null) {
        return reply.await();
      }
      nodes.remove(node);
    }
    return delete(branch, request.build());
  }
}
