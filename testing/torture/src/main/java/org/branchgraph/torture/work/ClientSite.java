package org.branchgraph.torture.work;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.branchgraph.api.Edit;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.bench.Passes;
import org.branchgraph.bench.Patience;
import org.branchgraph.bench.Tasks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.Database;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.pump.Remote;
import org.branchgraph.torture.study.Site;

/**
 * Real nodes, through the Java client.
 *
 * @param isOverdue whether to wait for no more merges
 */
record ClientSite(Database database, Duration retention, BooleanSupplier isOverdue)
    implements Site, Remote {
  /** A merge was left to itself, so its outcome is unknown. */
  @SuppressWarnings("serial")
  static final class Overdue extends RuntimeException {}

  @Override
  public Remote remote() {
    return this;
  }

  @Override
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return Patience.get(
        () -> {
          if (request instanceof MergeRequest && isOverdue.getAsBoolean()) {
            throw new Overdue();
          }
          return database.call(method, request);
        });
  }

  @Override
  public void commit(String branch, List<Edit> edits) {
    Patience.commit(branch(branch), tx -> edits.forEach(tx::edit));
  }

  @Override
  public List<LinkedEntity> read(String branch, long at, List<String> ids) {
    return readPast(
        branch(branch),
        at,
        tx -> tx.getLinked(ids, true).stream().flatMap(Optional::stream).toList());
  }

  /** Reads at a stamp, or with 0 at one that has every acknowledged commit. */
  static <T> T readPast(Branch branch, long at, Function<Transaction, T> reads) {
    return Patience.get(
        () -> {
          try (Transaction tx = branch.transactionAt(at == 0 ? branch.latestStamp() : at)) {
            return reads.apply(tx);
          } catch (ExpiredException e) {
            throw at == 0 ? new UnavailableException("a fault outlasted retention: " + e) : e;
          }
        });
  }

  @Override
  public Hold hold(String name, String id, Runnable meanwhile, List<Edit> edits) {
    Branch branch = branch(name);
    try (Transaction tx =
        branch.transactionAfter(Isolation.WEAK, Patience.get(branch::latestStamp))) {
      if (tx.get(id).isEmpty()) {
        return Hold.TOO_LATE;
      }
      try {
        meanwhile.run();
      } catch (BranchgraphException e) {
        throw new IllegalStateException("beside an open transaction: " + e, e);
      }
      edits.forEach(tx::edit);
      return Patience.settle(tx).isPresent() ? Hold.COMMITTED : Hold.LOST;
    } catch (NotFoundException e) {
      return Hold.NOT_FOUND;
    } catch (UnavailableException | ExpiredException e) {
      return Hold.LOST;
    }
  }

  @Override
  public boolean collects() {
    return Revivals.fallDue(retention);
  }

  @Override
  public void awaitPass() {
    Tasks.sleep(retention.dividedBy(2));
    Passes.runOne(database);
  }

  private Branch branch(String name) {
    return Patience.get(() -> database.branch(name));
  }
}
