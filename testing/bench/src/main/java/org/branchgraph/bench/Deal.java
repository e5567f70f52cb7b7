package org.branchgraph.bench;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which generators run each separate client, and so its forks. Each gets about as much work, and a
 * client with more than that runs in several. All generators work out the same deal.
 */
final class Deal {
  /** What a message and its answer cost a generator, in operations. */
  private static final double MESSAGE_COST = 2;

  /** And a client at rest, each second. */
  private static final double CLIENT_COST = 20;

  private final int parts;
  private final double mainShare;
  private final double[] forkShares;

  /** By client, the generators that run it. Empty if each runs them all. */
  private final int[][] homes;

  private record Hand(int part, double cost) {}

  Deal(Workload workload, int parts) {
    this.parts = parts;
    Workload.Branches branches = workload.branches();
    mainShare = branches.mainShare();
    forkShares = Skew.shares(branches.count(), branches.zipf(), workload.seed());
    int clients = requireNonNullElse(workload.separateClients(), 0);
    homes = new int[workload.clients() == null && clients >= parts ? clients : 0][];
    if (homes.length > 0) {
      // A paced fork has a single caller.
      deal(costs(workload.operationsPerSecond()), workload.paced() ? 1 : parts);
    }
  }

  private double[] costs(double rate) {
    double[] shares = new double[homes.length];
    Arrays.fill(shares, mainShare / homes.length);
    for (int fork = 0; fork < forkShares.length; fork++) {
      shares[fork % homes.length] += (1 - mainShare) * forkShares[fork];
    }
    return Arrays.stream(shares).map(share -> costAt(share * rate)).toArray();
  }

  /** The operations of one of the driver's ticks share a message. */
  private static double costAt(double rate) {
    double ticks = 1e9 / Traffic.TICK_NANOS;
    return CLIENT_COST + rate + MESSAGE_COST * ticks * -Math.expm1(-rate / ticks);
  }

  /** The dearest first, each to whoever has least so far. */
  private void deal(double[] costs, int sharersMax) {
    double even = Arrays.stream(costs).sum() / parts;
    var hands = new PriorityQueue<>(Comparator.comparing(Hand::cost).thenComparing(Hand::part));
    IntStream.range(0, parts).forEach(part -> hands.add(new Hand(part, 0)));
    List<Integer> dearestFirst =
        IntStream.range(0, costs.length)
            .boxed()
            .sorted(Comparator.comparing(client -> -costs[client]))
            .toList();
    for (int client : dearestFirst) {
      // Rounding must not split clients that are all alike.
      int sharers = Math.clamp((long) Math.ceil(costs[client] / even - 0.01), 1, sharersMax);
      List<Hand> takers = Stream.generate(hands::remove).limit(sharers).toList();
      takers.forEach(hand -> hands.add(new Hand(hand.part, hand.cost + costs[client] / sharers)));
      homes[client] = takers.stream().mapToInt(Hand::part).toArray();
    }
  }

  boolean runsClient(int part, int client) {
    return homes.length == 0 || Ints.contains(homes[client], part);
  }

  /** The one generator that calls on the fork if it is paced, and that checks it. */
  int firstOf(int fork) {
    return homes.length == 0 ? fork % parts : homes[fork % homes.length][0];
  }

  /** Among how many generators the fork's one client is split. */
  int piecesOf(int fork) {
    return homes.length == 0 ? 1 : homes[fork % homes.length].length;
  }

  /** The share of the whole load that a generator offers to {@code main}, and then to each fork. */
  double[] sharesOf(int part) {
    double[] shares = new double[1 + forkShares.length];
    shares[0] =
        mainShare
            * IntStream.range(0, homes.length)
                .mapToDouble(client -> pieceOf(part, client))
                .average()
                .orElse(1.0 / parts);
    for (int fork = 0; fork < forkShares.length; fork++) {
      double piece = homes.length == 0 ? 1.0 / parts : pieceOf(part, fork % homes.length);
      shares[1 + fork] = (1 - mainShare) * forkShares[fork] * piece;
    }
    return shares;
  }

  private double pieceOf(int part, int client) {
    return runsClient(part, client) ? 1.0 / homes[client].length : 0;
  }
}
