package org.branchgraph.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.net.InetSocketAddress;

/** Where a node listens: on four ports in a row, for clients, peers, HTTP and Bolt. */
public record Address(String host, int port) {
  private static final int DEFAULT_PORT = 7400;

  public Address {
    boolean named =
        InetAddresses.isInetAddress(host)
            ? !InetAddresses.forString(host).isAnyLocalAddress()
            : InternetDomainName.isValid(host);
    checkArgument(named, "'%s' is no name or address by which others can reach a node", host);
    checkArgument(port >= 1 && port <= 65532, "a node needs four ports from %s on", port);
  }

  /** Reads {@code host} or {@code host:port}. */
  public static Address parse(String text) {
    HostAndPort parsed = HostAndPort.fromString(text);
    return new Address(parsed.getHost(), parsed.getPortOrDefault(DEFAULT_PORT));
  }

  /** Goes by the spelling alone, so that every machine agrees on who needs TLS. */
  public boolean isLoopback() {
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  public String forClients() {
    return HostAndPort.fromParts(host, port).toString();
  }

  /** The console's URL. */
  public String forBrowsers() {
    return (isLoopback() ? "http://" : "https://") + HostAndPort.fromParts(host, port + 2) + "/";
  }

  public String forBolt() {
    return HostAndPort.fromParts(host, port + 3).toString();
  }

  public InetSocketAddress boltSocket() {
    return new InetSocketAddress(host, port + 3);
  }

  String forPeers() {
    return HostAndPort.fromParts(host, port + 1).toString();
  }

  InetSocketAddress clientSocket() {
    return new InetSocketAddress(host, port);
  }

  InetSocketAddress httpSocket() {
    return new InetSocketAddress(host, port + 2);
  }
}
