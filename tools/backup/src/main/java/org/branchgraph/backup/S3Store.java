package org.branchgraph.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Objects under a path in a bucket. The library finds the credentials, and retries. */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";

  private static final int ATTEMPTS = 8;

  /** A socket's timeout does not cover a write that hangs. */
  private static final Duration ATTEMPT_TIME = Duration.ofMinutes(10);

  private final S3Client client;
  private final String bucket;
  private final String path;

  S3Store(String location, @Nullable URI endpoint) {
    String[] parts = location.substring(SCHEME.length()).replaceFirst("/*$", "/").split("/", 2);
    bucket = parts[0];
    path = parts[1];
    if (bucket.isEmpty()) {
      throw new IllegalArgumentException("'" + location + "' names no bucket");
    }
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            // Not every server reads a checksum that trails the body. It goes in a header instead.
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                calls ->
                    calls
                        .retryStrategy(retries -> retries.maxAttempts(ATTEMPTS))
                        .apiCallAttemptTimeout(ATTEMPT_TIME));
    if (endpoint != null) {
      builder.endpointOverride(endpoint).forcePathStyle(true).region(regionOutsideAmazon());
    }
    client = builder.build();
  }

  /** A signature needs one, although most other servers have none. */
  private static Region regionOutsideAmazon() {
    return new AwsRegionProviderChain(
            new SystemSettingsRegionProvider(),
            new AwsProfileRegionProvider(),
            () -> Region.US_EAST_1)
        .getRegion();
  }

  @Override
  public void put(String key, byte[] bytes) {
    call(
        key,
        () ->
            client.putObject(
                to -> to.bucket(bucket).key(path + key), RequestBody.fromBytes(bytes)));
  }

  @Override
  public byte[] get(String key) {
    return call(key, () -> client.getObjectAsBytes(from -> from.bucket(bucket).key(path + key)))
        .asByteArrayUnsafe();
  }

  @Override
  public List<Listed> list(String prefix) {
    var objects = client.listObjectsV2Paginator(in -> in.bucket(bucket).prefix(path + prefix));
    return call(
        prefix,
        () ->
            objects.contents().stream()
                .map(
                    each ->
                        new Listed(
                            each.key().substring(path.length()), each.size(), each.lastModified()))
                .toList());
  }

  @Override
  public void delete(String key) {
    call(key, () -> client.deleteObject(from -> from.bucket(bucket).key(path + key)));
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + path;
  }

  private <T> T call(String key, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException e) {
      throw new UncheckedIOException(new IOException(this + key + ": " + e.getMessage(), e));
    }
  }
}
