package org.branchgraph.bench;

import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws numbers below a bound with Zipf's law, the ranks scrambled. Needs no table. */
final class Skew {
  private static final double GOLDEN_SECTION = 0.6180339887;

  private final DiscreteSampler ranks;
  private final int bound;
  private final long stride;
  private final long offset;

  /** Skews with the same {@code seed} agree on which numbers are hot. */
  Skew(int bound, double exponent, long seed, SplittableRandom random) {
    this.ranks = RejectionInversionZipfSampler.of(random::nextLong, bound, exponent);
    this.bound = bound;
    this.stride = strideOf(bound);
    this.offset = offsetOf(bound, seed);
  }

  /** By number, its share of the draws. */
  static double[] shares(int bound, double exponent, long seed) {
    double[] shares = new double[bound];
    if (bound > 0) {
      long stride = strideOf(bound);
      long offset = offsetOf(bound, seed);
      double sum = IntStream.rangeClosed(1, bound).mapToDouble(r -> Math.pow(r, -exponent)).sum();
      for (int rank = 1; rank <= bound; rank++) {
        shares[(int) ((rank * stride + offset) % bound)] = Math.pow(rank, -exponent) / sum;
      }
    }
    return shares;
  }

  private static long offsetOf(int bound, long seed) {
    return new SplittableRandom(seed).nextInt(bound);
  }

  int next() {
    return (int) ((ranks.sample() * stride + offset) % bound);
  }

  /** A step that visits every number once, and puts neighbouring ranks far apart. */
  private static long strideOf(int bound) {
    long stride = Math.max(1, (long) (bound * GOLDEN_SECTION));
    while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(bound)).equals(BigInteger.ONE)) {
      stride++;
    }
    return stride;
  }
}
