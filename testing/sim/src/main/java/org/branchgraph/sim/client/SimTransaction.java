package org.branchgraph.sim.client;

import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Commit;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Resolve;
import org.branchgraph.api.Rollback;
import org.branchgraph.api.Scan;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** One transaction. Edits travel with the next read or the commit, and any error ends it. */
public final class SimTransaction implements Edits {
  private final SimClient client;
  private final Begin.Builder begin;
  private final long number;
  private final List<Edit> unsent = new ArrayList<>();
  private final Resolve.Builder resolve = Resolve.newBuilder();
  private @Nullable Connection connection;
  private boolean edited;
  private boolean over;
  private boolean snapshotSeen;
  private boolean snapshotMayTrail;
  private boolean showsSnapshot;
  private ByteString readSet = ByteString.EMPTY;
  private long snapshot;
  private long snapshotAgeMillis;

  SimTransaction(SimClient client, Begin.Builder begin) {
    this.client = client;
    this.begin = begin;
    number = client.nextNumber();
    resolve.setBranch(begin.getBranch()).setGeneration(begin.getGeneration());
  }

  @Override
  public void edit(Edit edit) {
    if (!edited) {
      edited = true;
      resolve.setAnchor(Anchors.of(edit));
    }
    unsent.add(edit);
  }

  /** As {@link #readsHoldAt}, but a client with stamps on demand first has it confirmed. */
  public long snapshot() {
    if (snapshotMayTrail && client.hasStampsOnDemand()) {
      if (!over) {
        send(demandOfStamp());
      } else if (readSet.isEmpty()) {
        throw new ClientError(INVALID_ARGUMENT, "the snapshot's stamp was not confirmed");
      } else {
        var resumed =
            new SimTransaction(client, begin.clone().setResumes(readSet).setSteady(false));
        note(resumed.send(demandOfStamp().setLast(true)));
      }
    }
    return readsHoldAt();
  }

  /** The stamp that it reads at so far, which this fixes if nothing has yet. */
  public long readsHoldAt() {
    if (snapshot == 0) {
      send(demandOfStamp());
    }
    snapshotSeen = true;
    return snapshot;
  }

  public boolean snapshotMayTrail() {
    return snapshotMayTrail;
  }

  /** As a function that keeps its transaction beyond the clients' {@code run}. */
  public void showSnapshotAfterEnd() {
    showsSnapshot = client.hasStampsOnDemand();
  }

  private static Request.Builder demandOfStamp() {
    return Request.newBuilder().setGet(Get.getDefaultInstance());
  }

  /** By how much a weak snapshot may trail, as of the last read. */
  public long snapshotAgeMillis() {
    return snapshotAgeMillis;
  }

  /** With its content. */
  public @Nullable Entity get(String id) {
    Found found = get(Get.newBuilder().addIds(id).setContent(true).build()).getFirst();
    return found.hasEntity() ? found.getEntity() : null;
  }

  public List<Found> get(Get get) {
    List<Found> found = new ArrayList<>();
    while (found.size() < get.getIdsCount()) {
      List<String> rest = get.getIdsList().subList(found.size(), get.getIdsCount());
      Request.Builder request =
          Request.newBuilder().setGet(get.toBuilder().clearIds().addAllIds(rest));
      found.addAll(send(request).getEntities().getFoundList());
    }
    return found;
  }

  /** An integer prop of an entity that must exist; 0 if it has no such prop. */
  public long number(String id, String prop) {
    Entity entity = Invariants.present(get(id), "the entity " + id);
    return (Long) Props.toMap(entity.getPropsList()).getOrDefault(prop, 0L);
  }

  public List<Link> linksFrom(String id) {
    return links(ListLinks.newBuilder().setId(id));
  }

  public List<Link> linksTo(String id) {
    return links(ListLinks.newBuilder().setId(id).setIncoming(true));
  }

  /** Every page. */
  public List<Link> links(ListLinks.Builder listing) {
    List<Link> links = new ArrayList<>();
    do {
      LinkPage page = send(Request.newBuilder().setLinks(listing)).getLinks();
      links.addAll(page.getLinksList());
      listing.setCursor(page.getCursor());
    } while (!listing.getCursor().isEmpty());
    return links;
  }

  public List<String> traverse(String start) {
    return traverse(Traverse.newBuilder().setStart(start));
  }

  public List<String> traverse(Traverse.Builder traversal) {
    List<String> ids = new ArrayList<>();
    do {
      IdPage page = send(Request.newBuilder().setTraverse(traversal)).getIds();
      ids.addAll(page.getIdsList());
      traversal.setCursor(page.getCursor());
    } while (traversal.getCursor() != 0);
    return ids;
  }

  public List<Entity> scan() {
    return scan(Scan.newBuilder());
  }

  public List<Entity> scan(Scan.Builder scan) {
    List<Entity> entities = new ArrayList<>();
    do {
      Entities page = send(Request.newBuilder().setScan(scan)).getEntities();
      page.getFoundList().forEach(found -> entities.add(found.getEntity()));
      scan.setCursor(page.getCursor());
    } while (!scan.getCursor().isEmpty());
    return entities;
  }

  /**
   * All rows of a query that returns no maps, entities, links or paths. An error leaves it open.
   */
  public List<List<Object>> query(String text) {
    return query(Query.newBuilder().setText(text));
  }

  public List<List<Object>> query(Query.Builder query) {
    QueryPage page = queryPage(query);
    int columns = page.getColumnsCount();
    List<Datum> data = new ArrayList<>(page.getValuesList());
    while (page.getCursor() != 0) {
      page = queryPage(query.setCursor(page.getCursor()));
      data.addAll(page.getValuesList());
    }
    List<List<Object>> rows = new ArrayList<>();
    for (Iterator<Datum> left = data.iterator(); left.hasNext(); ) {
      rows.add(values(columns, left));
    }
    return rows;
  }

  public QueryPage queryPage(Query.Builder query) {
    QueryPage page = send(Request.newBuilder().setQuery(query)).getQuery();
    if (page.hasProblem()) {
      throw new ClientError(INVALID_ARGUMENT, page.getProblem().getMessage());
    } else if (page.getEdits() > 0 && !edited) {
      edited = true;
      resolve.setAnchor(page.getAnchor());
    }
    return page;
  }

  private static List<Object> values(int count, Iterator<Datum> data) {
    List<Object> values = new ArrayList<>();
    while (values.size() < count) {
      Datum datum = data.next();
      values.add(
          datum.hasList()
              ? values(datum.getList(), data)
              : datum.getAllFields().values().stream().findAny().orElse(Props.NONE));
    }
    return values;
  }

  /** Returns the stamp. If the answer is lost it asks for the outcome, up to the timeout. */
  public long commit() {
    Connection via = connect();
    Deadline deadline = client.newDeadline();
    Reply reply = sendCommit(via, deadline);
    while (reply != null && reply.getCommitted().getUnfinished()) {
      deadline = reply.getCommitted().getLate() ? deadline : client.newDeadline();
      reply = sendCommit(connect(), deadline);
    }
    over = true;
    if (edited && (reply == null || reply.getProblem().getCode() == OUTCOME_UNKNOWN)) {
      long stamp = resolve();
      if (stamp == 0) {
        throw new ClientError(UNAVAILABLE, "the commit was lost");
      }
      return stamp;
    }
    return noteCommit(checked(reply).getCommitted().getStamp());
  }

  /** As a client whose last reply took so long to arrive, or lay in its socket. */
  public void heardLate(long millis) {
    connect().heardLate(millis);
  }

  /** As a client that is killed once it has sent the commit. */
  public void sendCommitAndForget() {
    sendCommit(connect(), client.newDeadline());
  }

  private @Nullable Reply sendCommit(Connection via, Deadline deadline) {
    resolve.setId(client.newCommitId(via));
    return exchange(
        via,
        Request.newBuilder()
            .setCommit(
                Commit.newBuilder()
                    .setId(resolve.getId())
                    .setShowsSnapshot(showsSnapshot)
                    .setIdIsNew(!client.hasIdsChecked())
                    .setOwnLast(client.lastCommit(begin.getBranch()))),
        deadline);
  }

  public boolean commitWasSent() {
    return resolve.hasId();
  }

  /** The stamp of the commit that was sent, or 0 if it never will commit. */
  public long resolve() {
    try {
      return client.persist(
          () -> {
            Reply reply =
                client.exchange(client.connection(), Request.newBuilder().setResolve(resolve));
            boolean unknown = reply != null && reply.getProblem().getCode() == OUTCOME_UNKNOWN;
            return noteCommit(checked(unknown ? null : reply).getCommitted().getStamp());
          });
    } catch (ClientError error) {
      throw error.code() == UNAVAILABLE
          ? new ClientError(OUTCOME_UNKNOWN, String.valueOf(error.getMessage()))
          : error;
    }
  }

  public void rollback() {
    if (connection != null && !over) {
      connection.post(
          Request.newBuilder().setTransaction(number).setRollback(Rollback.getDefaultInstance()));
    }
    over = true;
  }

  /** Sends any request of this transaction, with the edits so far. */
  public Reply send(Request.Builder request) {
    return checked(exchange(connect(), request));
  }

  private Connection connect() {
    Invariants.check(!over, "a transaction is not used once it is over");
    return connection == null ? client.connection() : connection;
  }

  private @Nullable Reply exchange(Connection via, Request.Builder request) {
    return exchange(via, request, client.newDeadline());
  }

  private @Nullable Reply exchange(Connection via, Request.Builder request, Deadline deadline) {
    if (connection == null) {
      connection = via;
      request.setBegin(
          begin.setOwnLast(Math.max(begin.getOwnLast(), client.lastCommit(begin.getBranch()))));
    }
    request.setTransaction(number).addAllEdits(unsent).setSnapshotUnseen(!snapshotSeen);
    unsent.clear();
    Reply reply = client.exchange(via, request, deadline);
    if (reply == null || reply.hasProblem()) {
      over = true;
    } else {
      note(reply);
    }
    return reply;
  }

  private void note(Reply reply) {
    snapshot = reply.getSnapshot();
    snapshotAgeMillis = reply.getSnapshotAgeMillis();
    snapshotMayTrail = reply.getSnapshotMayTrail();
    readSet = reply.getReadSet();
  }

  private long noteCommit(long stamp) {
    if (edited) {
      client.committed(begin.getBranch(), stamp);
    }
    return stamp;
  }

  private Reply checked(@Nullable Reply reply) {
    if (reply == null) {
      throw new ClientError(UNAVAILABLE, "the node did not answer");
    }
    if (reply.hasProblem()) {
      throw new ClientError(reply.getProblem(), client.world());
    }
    return reply;
  }
}
