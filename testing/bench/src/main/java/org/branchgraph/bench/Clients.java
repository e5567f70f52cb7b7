package org.branchgraph.bench;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;

/** The clients through which one generator runs the mix. They connect when they are first used. */
final class Clients implements AutoCloseable {
  private final Database shared;
  private final Deal deal;

  /** The shared one stands in for those of other generators, for the checks. */
  private final List<Database> byNumber;

  Clients(Workload workload, Database shared, Team team) {
    this.shared = shared;
    deal = new Deal(workload, team.size());
    Integer separate = workload.separateClients();
    byNumber =
        separate == null
            ? List.of(shared)
            : IntStream.range(0, separate)
                .mapToObj(
                    client ->
                        deal.runsClient(team.part(), client)
                            ? Database.connect(shared.config().withStreams(1))
                            : shared)
                .toList();
  }

  Deal deal() {
    return deal;
  }

  /** All clients work on {@code main}. */
  Scenario onMain(BranchInfo main) {
    List<Branch> handles = separate().stream().map(client -> client.branch(main)).toList();
    return new Scenario(handles.isEmpty() ? List.of(shared.branch(main)) : handles);
  }

  Scenario onFork(int number, BranchInfo fork) {
    Branch handle = byNumber.get(number % byNumber.size()).branch(fork);
    return new Scenario(List.of(handle), deal.piecesOf(number));
  }

  private List<Database> separate() {
    return byNumber.stream().filter(client -> !client.equals(shared)).toList();
  }

  @Override
  public void close() {
    separate().forEach(Database::close);
  }
}
