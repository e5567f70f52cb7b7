package org.branchgraph.core.usage;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;

/** Puts one kind of question to every lane of every node, and adds up the answers. */
final class ClusterWideQuery<Q extends MessageLite, R extends MessageLite> {
  private static final int NODES_AT_ONCE = 128;
  private static final long NODE_MILLIS = 3000;

  private final Rpc rpc;
  private final Method<Q, R> toNode;
  private final Function<List<R>, R> sum;

  /**
   * @param lanes how many of this node's lanes serve clients
   */
  ClusterWideQuery(
      Rpc rpc, int lanes, Method<Q, R> toLane, Function<Q, R> answer, Function<List<R>, R> sum) {
    this.rpc = rpc;
    this.sum = sum;
    toNode = new Method<>(toLane.name() + ".node", toLane.request(), toLane.reply());
    rpc.serve(toLane, (slot, question) -> answer.apply(question));
    rpc.serve(
        toNode,
        (unused, question) -> {
          Deadline deadline = rpc.lane().deadline(NODE_MILLIS);
          return sum.apply(
              Promise.awaitAll(
                  IntStream.rangeClosed(1, lanes)
                      .mapToObj(slot -> rpc.call(rpc.self(), slot, toLane, question, deadline))
                      .toList()));
        });
  }

  /**
   * @param silence stands for the answer of the node with that name, if it gives none
   */
  R ask(CatalogView catalog, Q question, Function<String, R> silence, Deadline deadline) {
    Deadline patience = deadline.within(deadline.millisLeft() * 3 / 4);
    List<R> answers = new ArrayList<>();
    Parallel.forEach(
        rpc.lane(),
        catalog.rows(CatalogTable.NODES, "").values().stream()
            .filter(node -> !node.getStopped())
            .toList(),
        NODES_AT_ONCE,
        node -> {
          Promise<R> reply =
              rpc.call(
                  node.getAddress(),
                  Exchange.CONTROL_SLOT,
                  toNode,
                  question,
                  patience.within(NODE_MILLIS));
          answers.add(reply.settle() == null ? reply.await() : silence.apply(node.getName()));
          R soFar = sum.apply(answers);
          answers.clear();
          answers.add(soFar);
        });
    return sum.apply(answers);
  }
}
