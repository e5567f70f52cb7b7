package org.branchgraph.bench;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;

/** The metrics that the nodes of a cluster serve. */
final class NodeMetrics {
  private static final int METRICS_PORT_OFFSET = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);

  private final Config config;
  private final List<NodeStatus> nodes;
  private final HttpClient http;

  NodeMetrics(Database database) {
    this.config = database.config();
    this.nodes =
        database
            .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
            .getNodesList();
    var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    this.http = (config.ca().isEmpty() ? http : http.sslContext(trusting(config.ca()))).build();
  }

  /** The value of each metric, by the name of each node that answers. */
  Map<String, ToDoubleFunction<String>> scrape() {
    return scrapeWithin(TIMEOUT);
  }

  /** For figures that no later scrape could make up for. */
  Map<String, ToDoubleFunction<String>> scrapePatiently() {
    return scrapeWithin(LONG_TIMEOUT);
  }

  private Map<String, ToDoubleFunction<String>> scrapeWithin(Duration timeout) {
    Map<String, ToDoubleFunction<String>> all = new ConcurrentHashMap<>();
    Tasks.forEach(
        nodes,
        256,
        node ->
            scrape(node.getAddress(), timeout)
                .ifPresent(text -> all.put(node.getName(), name -> metric(text, name))));
    return all;
  }

  Map<String, Double> read(String name) {
    return Maps.transformValues(scrape(), metrics -> metrics.applyAsDouble(name));
  }

  private Optional<String> scrape(String address, Duration timeout) {
    int colon = address.lastIndexOf(':');
    int port = Integer.parseInt(address.substring(colon + 1)) + METRICS_PORT_OFFSET;
    String scheme = config.ca().isEmpty() ? "http://" : "https://";
    var request =
        HttpRequest.newBuilder(
                URI.create(scheme + address.substring(0, colon) + ":" + port + "/metrics"))
            .header("Authorization", "Bearer " + config.token())
            .timeout(timeout);
    try {
      HttpResponse<String> response =
          http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (CompletionException down) {
      return Optional.empty();
    }
  }

  private static SSLContext trusting(String authority) {
    try {
      var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      var pem = ByteString.copyFromUtf8(authority).newInput();
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("the \"ca\" in client.json is no certificate", e);
    }
  }

  private static double metric(String text, String name) {
    return text.lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }
}
