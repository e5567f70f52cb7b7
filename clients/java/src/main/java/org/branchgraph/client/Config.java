package org.branchgraph.client;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.branchgraph.api.PartnerAccess;
import org.branchgraph.api.TextFiles;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param nodes client addresses, as {@code host:port}
 * @param ca the certificate authority as PEM text, or empty for a cluster without TLS
 * @param pinned whether to use these nodes and no others
 * @param timeout for each call
 * @param streams how many connections to spread the transactions for one node over
 */
public record Config(
    List<String> nodes, String token, String ca, boolean pinned, Duration timeout, int streams) {
  private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[\\w:.%]+]):\\d{1,5}");
  private static final Pattern TOKEN = Pattern.compile("\\p{Graph}{0,4096}");

  private record ClientJson(
      @Nullable List<String> nodes, @Nullable String token, @Nullable String ca) {}

  public Config {
    if (nodes.isEmpty()) {
      throw new InvalidArgumentException("no nodes are named; give at least one as host:port");
    }
    for (String node : nodes) {
      if (node == null || !ADDRESS.matcher(node).matches()) {
        throw new InvalidArgumentException("'" + node + "' is no node address; write host:port");
      }
    }
    if (!TOKEN.matcher(token).matches()) {
      throw new InvalidArgumentException("the token holds spaces or other stray characters");
    }
    if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 24 || streams < 1) {
      throw new InvalidArgumentException(
          "the timeout must be positive and at most 24 days, and the streams at least 1");
    }
    nodes = List.copyOf(nodes);
  }

  public static Config of(List<String> nodes, String token) {
    return new Config(nodes, token, "", false, Duration.ofSeconds(10), 1);
  }

  /** Reads a {@code client.json}. */
  public static Config load(Path file) {
    ClientJson json;
    try {
      json = new Gson().fromJson(TextFiles.read(file), ClientJson.class);
    } catch (IOException | JsonParseException e) {
      throw new InvalidArgumentException(
          "cannot read " + file + " (" + e + "); name the client.json that `branchgraph up` wrote");
    }
    if (json == null || json.nodes() == null) {
      throw new InvalidArgumentException(file + " lists no \"nodes\"; is it a client.json?");
    }
    return of(json.nodes(), Objects.requireNonNullElse(json.token(), ""))
        .withCa(Objects.requireNonNullElse(json.ca(), ""));
  }

  /** Uses these nodes and no others. */
  public Config withNodes(List<String> only) {
    return new Config(only, token, ca, true, timeout, streams);
  }

  public Config withToken(String token) {
    return new Config(nodes, token, ca, pinned, timeout, streams);
  }

  public Config withCa(String ca) {
    return new Config(nodes, token, ca, pinned, timeout, streams);
  }

  public Config withTimeout(Duration timeout) {
    return new Config(nodes, token, ca, pinned, timeout, streams);
  }

  /** A node serves each stream on one core, so a load generator wants several. */
  public Config withStreams(int streams) {
    return new Config(nodes, token, ca, pinned, timeout, streams);
  }

  /** What another cluster's nodes need to send chunks to this one. */
  public PartnerAccess asPartner() {
    return PartnerAccess.newBuilder().addAllNodes(nodes).setToken(token).setCa(ca).build();
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "Config" + nodes;
  }
}
