package org.branchgraph.bench;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Condition;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Link;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;

/** Makes the mix's calls through the Java client. */
record JavaCaller(Workload workload, Calls calls) implements Caller {
  private static final Condition WITHIN_CREDIT = Condition.atLeast(Transfer.AMOUNT_MIN);

  @Override
  public CompletableFuture<Long> edit(Branch branch, Consumer<Edits> edits) {
    Transaction tx = branch.transaction(Isolation.WEAK);
    edits.accept(Edits.of(tx));
    return calls.start(branch, tx::commitAsync, tx::commit);
  }

  @Override
  public CompletableFuture<Integer> read(Branch branch, String id, boolean content) {
    int hops = workload.weakRead().hops();
    return hops == 1
        ? calls
            .start(branch, () -> branch.readAsync(id, content), () -> branch.read(id, content))
            .thenApply(this::linksOf)
            .thenApply(List::size)
        : calls.run(
            branch,
            Isolation.WEAK,
            tx -> follow(tx, List.of(id), new HashSet<>(Set.of(id)), hops, content));
  }

  /** Reads the entities and those that they link to, and returns how many links that showed. */
  private CompletableFuture<Integer> follow(
      Transaction tx, List<String> ids, Set<String> seen, int hops, boolean content) {
    return calls
        .step(() -> tx.getLinkedAsync(ids, content), () -> tx.getLinked(ids, content))
        .thenCompose(
            found -> {
              List<Link> links = found.stream().flatMap(one -> linksOf(one).stream()).toList();
              List<String> next = links.stream().map(Link::target).filter(seen::add).toList();
              return hops == 1 || next.isEmpty()
                  ? CompletableFuture.completedFuture(links.size())
                  : follow(tx, next, seen, hops - 1, false).thenApply(more -> more + links.size());
            });
  }

  @Override
  public CompletableFuture<List<String>> upstream(Branch branch, String id, int limit) {
    Traversal walk = Traversal.in(id).limit(limit);
    return calls.run(
        branch,
        Isolation.WEAK,
        tx -> calls.step(() -> tx.traverseAsync(walk), () -> tx.traverse(walk).toList()));
  }

  @Override
  public CompletableFuture<Long> transfer(
      Branch branch, Transfer transfer, AtomicInteger attempts) {
    List<String> ids = transfer.ids();
    return calls.run(
        branch,
        Isolation.STRONG,
        tx -> {
          attempts.incrementAndGet();
          return workload.strong().oneRequest()
              ? commitUnread(tx, transfer, ids)
              : calls
                  .step(() -> tx.getManyAsync(ids, false), () -> tx.getMany(ids, false))
                  .thenCompose(found -> commitTransfer(tx, transfer, found));
        });
  }

  private CompletableFuture<Long> commitTransfer(
      Transaction tx, Transfer transfer, List<Optional<Entity>> found) {
    List<Entity> entities = found.stream().map(this::checked).toList();
    for (int i = 0; i < transfer.writes(); i++) {
      long amount = Basin.amountOf(entities.get(i)) + transfer.change(i);
      tx.set(entities.get(i).id(), Map.of(Basin.AMOUNT, amount));
    }
    return linkAndCommit(tx, transfer);
  }

  private CompletableFuture<Long> commitUnread(
      Transaction tx, Transfer transfer, List<String> ids) {
    ids.forEach(id -> tx.require(id, Basin.AMOUNT, WITHIN_CREDIT));
    for (int i = 0; i < transfer.writes(); i++) {
      tx.add(ids.get(i), Map.of(Basin.AMOUNT, transfer.change(i)));
    }
    return linkAndCommit(tx, transfer);
  }

  private CompletableFuture<Long> linkAndCommit(Transaction tx, Transfer transfer) {
    if (transfer.hub() != null) {
      tx.link(Basin.id(transfer.entities()[0]), Transfer.HUB_LINK, transfer.hub());
    }
    return calls.step(tx::commitAsync, tx::commit);
  }

  private List<Link> linksOf(Optional<LinkedEntity> found) {
    checked(found.map(LinkedEntity::entity));
    return found.orElseThrow().links();
  }

  private Entity checked(Optional<Entity> found) {
    Entity entity = found.orElseThrow(() -> new IllegalStateException("a live entity is missing"));
    if (entity.props().size() < workload.graph().propsPerEntity()) {
      throw new IllegalStateException(entity.id() + " has only the props " + entity.props());
    }
    return entity;
  }
}
