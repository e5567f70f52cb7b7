package org.branchgraph.cli.tck;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Found;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.Scan;

/** One scenario's own fork, used through the gRPC API. Each call is a strong transaction. */
final class ScenarioBranch {
  private static final int TIMEOUT_MILLIS = 120_000;

  /**
   * What a query gave.
   *
   * @param error empty if it succeeded
   */
  record Answer(List<String> columns, List<List<Object>> rows, String error) {}

  private final BlockingClientCall<Requests, Replies> session;
  private final Begin begin;
  private long transaction;
  private boolean begun;
  private long now;

  ScenarioBranch(BlockingClientCall<Requests, Replies> session, BranchInfo branch) {
    this.session = session;
    begin =
        Begin.newBuilder()
            .setBranch(branch.getId())
            .setGeneration(branch.getGeneration())
            .setStrong(true)
            .build();
  }

  /** Commits also after an error, which must have left nothing to commit. */
  Answer query(String text, Map<String, Object> parameters) {
    List<Datum> data = new ArrayList<>();
    parameters.values().forEach(value -> Notation.encode(value, data));
    Query query =
        Query.newBuilder()
            .setText(text)
            .addAllParameterNames(parameters.keySet())
            .addAllParameters(data)
            .build();
    QueryPage page = ask(Request.newBuilder().setQuery(query)).getQuery();
    List<String> columns = page.getColumnsList();
    List<Datum> values = new ArrayList<>(page.getValuesList());
    while (page.getCursor() != 0) {
      page =
          ask(Request.newBuilder().setQuery(Query.newBuilder().setCursor(page.getCursor())))
              .getQuery();
      values.addAll(page.getValuesList());
    }
    commit();
    List<List<Object>> rows = new ArrayList<>();
    for (Iterator<Datum> left = values.iterator(); left.hasNext(); ) {
      rows.add(columns.stream().map(_ -> Notation.decode(left)).toList());
    }
    return new Answer(columns, rows, page.getProblem().getMessage());
  }

  /** All that the TCK counts as a side effect, by its name there. It is read without Cypher. */
  Map<String, Set<Object>> facts() {
    Set<Object> nodes = new HashSet<>();
    Set<Object> links = new HashSet<>();
    Set<Object> labels = new HashSet<>();
    Set<Object> props = new HashSet<>();
    Scan.Builder scan = Scan.newBuilder();
    do {
      Entities page = ask(Request.newBuilder().setScan(scan)).getEntities();
      for (Found found : page.getFoundList()) {
        Entity entity = found.getEntity();
        nodes.add(entity.getId());
        labels.add(entity.getType());
        entity.getPropsList().forEach(prop -> props.add(List.of(entity.getId(), prop)));
        for (Link link :
            ask(Request.newBuilder().setLinks(ListLinks.newBuilder().setId(entity.getId())))
                .getLinks()
                .getLinksList()) {
          Link name = link.toBuilder().clearProps().build();
          links.add(name);
          link.getPropsList().forEach(prop -> props.add(List.of(name, prop)));
        }
      }
      scan.setCursor(page.getCursor());
    } while (!scan.getCursor().isEmpty());
    commit();
    labels.remove("");
    return Map.of("nodes", nodes, "relationships", links, "labels", labels, "properties", props);
  }

  private void commit() {
    Reply reply;
    do {
      CommitId.Builder id =
          CommitId.newBuilder().setClient(ThreadLocalRandom.current().nextLong()).setSent(now);
      reply = ask(Request.newBuilder().setCommit(Commit.newBuilder().setId(id).setIdIsNew(true)));
    } while (reply.getCommitted().getUnfinished());
    begun = false;
  }

  private Reply ask(Request.Builder request) {
    if (!begun) {
      begun = true;
      transaction++;
      request.setBegin(begin);
    }
    try {
      session.write(
          Requests.newBuilder()
              .addRequests(request.setTransaction(transaction).setTimeoutMillis(TIMEOUT_MILLIS))
              .build());
      Replies replies;
      do {
        replies = session.read();
        now = replies.getNow();
      } while (replies.getRepliesCount() == 0);
      assertThat(replies.getReplies(0).getProblem().getMessage())
          .as("the request's problem")
          .isEmpty();
      return replies.getReplies(0);
    } catch (InterruptedException | StatusException e) {
      throw new IllegalStateException(e);
    }
  }
}
