package org.branchgraph.core.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;

import com.google.common.hash.Hashing;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.Collectors;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.catalog.TokenRow;
import org.branchgraph.core.catalog.WallTimes;

/** The catalog's tokens. It keeps only their hashes, so that a disk or a backup gives none away. */
public final class Tokens {

  public static final int SEED_BYTES = 32;

  /** Begins a token that is derived from a node's key, and that no catalog lists. */
  public static final String NODE_PREFIX = "node-";

  private Tokens() {}

  /** Adds the token that a new cluster starts with. */
  public static void addFirst(Catalog.Update update, String hash, long now) {
    CreateTokenRequest admin =
        CreateTokenRequest.newBuilder().setUser("admin").setRole(TokenRole.ADMIN).build();
    addHash(update, hash, admin, now);
  }

  static TokenInfo add(Catalog.Update update, String secret, CreateTokenRequest request, long now) {
    return addHash(update, hash(secret), request, now);
  }

  private static TokenInfo addHash(
      Catalog.Update update, String hash, CreateTokenRequest request, long now) {
    if (update.get(CatalogTable.TOKENS, hash) != null) {
      throw ALREADY_EXISTS.because("a token has been made from this ticket; take another");
    }
    TokenInfo info =
        TokenInfo.newBuilder()
            .setId(hash.substring(0, Revoked.ID_LENGTH))
            .setUser(request.getUser())
            .setRole(request.getRole())
            .setCreatedUnixMillis(new WallTimes(update.unguarded()).toUnixMillis(now))
            .build();
    update.put(CatalogTable.TOKENS, hash, TokenRow.newBuilder().setInfo(info).build());
    return info;
  }

  /** The token's id, in the form that a commit carries. */
  static long number(TokenRow row) {
    return HexFormat.fromHexDigitsToLong(row.getInfo().getId());
  }

  /** The users by the low half of their tokens' numbers; an empty name where two share one. */
  public static Map<Integer, String> usersByAuthor(CatalogView catalog) {
    return catalog.rows(CatalogTable.TOKENS, "").values().stream()
        .collect(
            Collectors.toMap(
                row -> (int) number(row),
                row -> row.getInfo().getUser(),
                (one, other) -> one.equals(other) ? one : ""));
  }

  /** Secrets are long and random, so a fast hash without salt is enough. */
  public static String hash(String secret) {
    return Hashing.sha256().hashString(secret, UTF_8).toString();
  }
}
