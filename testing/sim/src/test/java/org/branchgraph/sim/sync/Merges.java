package org.branchgraph.sim.sync;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.pump.Merger;

/** Draws graphs and merges them: on odd seeds in one transaction, and on even ones in pieces. */
record Merges(Site site) {
  /** Makes the links of paths such as {@code root>a>b}, and the entities that are missing. */
  void draw(String branch, String... paths) {
    site.branch(branch)
        .write(
            tx -> {
              for (String path : paths) {
                String[] ids = path.split(">", -1);
                for (int i = 0; i < ids.length; i++) {
                  tx.put(ids[i], "", Map.of(), ByteString.EMPTY);
                  if (i > 0) {
                    tx.link(ids[i - 1], "to", ids[i]);
                  }
                }
              }
            });
  }

  void cut(String branch, String source, String target) {
    site.branch(branch).write(tx -> tx.unlink(source, "to", target));
  }

  MergeResult merge(String source, String target) {
    return merge(source, target, Side.NEITHER);
  }

  /** Six successive seeds try each preference at each size. */
  MergeResult mergeAnyWay(String source, String target) {
    List<Side> sides = List.of(Side.NEITHER, Side.SOURCE, Side.TARGET);
    return merge(source, target, sides.get((int) (site.world.seed() % 3)));
  }

  MergeResult merge(String source, String target, Side prefer) {
    return run(request(source, target).setPrefer(prefer));
  }

  MergeRequest.Builder request(String source, String target) {
    return MergeRequest.newBuilder()
        .setSource(source)
        .setTarget(target)
        .setPieceRecords(site.world.seed() % 2 == 0 ? 2 : 0)
        .setRequestId(site.world.random().nextLong());
  }

  MergeResult run(MergeRequest.Builder request) {
    return Merger.merge(site.client.remote(), request.build(), progress -> {});
  }
}
