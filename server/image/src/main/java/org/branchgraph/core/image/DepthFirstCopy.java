package org.branchgraph.core.image;

import java.util.List;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;

/**
 * Carries the lists of an image that is cut by ids to the holders of a depth-first one. It reads no
 * shard, and its work runs on worker threads. A holder that stays silent ends it with a failure.
 */
final class DepthFirstCopy {
  private final Lane lane;
  private final Holders holders;
  private final ImageLayout source;
  private final ImageLayout target;
  private final DepthFirstOrder order;
  private final DepthFirstPacker packer;

  DepthFirstCopy(Holders holders, ImageLayout source, ImageLayout target, Sample.Cut cut) {
    this.holders = holders;
    this.source = source;
    this.target = target;
    lane = holders.rpc().lane();
    order = new DepthFirstOrder(source, target.getImage());
    packer = new DepthFirstPacker(target, cut);
  }

  void run() {
    while (!order.isDone()) {
      List<TakeLists> calls = lane.offload(order::nextStep).await();
      List<TakenLists> replies = Parallel.map(lane, calls, calls.size(), this::take);
      lane.offload(() -> pack(calls, replies)).await().forEach(this::put);
    }
    packer.finishChunk();
    packer.drain().forEach(this::put);
  }

  /** How many chunks a part has been sent. */
  long chunksOf(int part) {
    return packer.chunksOf(part);
  }

  private TakenLists take(TakeLists call) {
    return holders.ask(source.getHolders(call.getName().getPart()), ImageCalls.TAKE, call).await();
  }

  private List<PutChunk> pack(List<TakeLists> calls, List<TakenLists> replies) {
    for (int i = 0; i < calls.size(); i++) {
      order.follow(calls.get(i), replies.get(i), packer::add);
    }
    return packer.drain();
  }

  private void put(PutChunk chunk) {
    holders.ask(target.getHolders(chunk.getName().getPart()), ImageCalls.PUT, chunk).await();
  }
}
