package org.branchgraph.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Has a request repeated whose reply is not whole. The JDK takes one that ends within its headers
 * for a reply without a body, which would pass for an empty listing or object. The library ends a
 * listing at any page without a token, whatever else that page says.
 */
final class WholeReplies implements ExecutionInterceptor {
  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling reply, ExecutionAttributes unused) {
    boolean whole =
        switch (reply.response()) {
          case ListObjectsV2Response page -> page.isTruncated() != null;
          case GetObjectResponse object ->
              object.contentLength() != null
                  || reply.httpResponse().firstMatchingHeader("Transfer-Encoding").isPresent();
          default -> true;
        };
    if (!whole) {
      throw RetryableException.create("the reply was cut short");
    } else if (reply.response() instanceof ListObjectsV2Response page
        && leavesOutKeys(page, (ListObjectsV2Request) reply.request())) {
      throw RetryableException.create(
          "the server lists only some of the objects, and gives no way to the others; it has to support ListObjectsV2");
    }
  }

  private static boolean leavesOutKeys(ListObjectsV2Response page, ListObjectsV2Request request) {
    String next = Strings.nullToEmpty(page.nextContinuationToken());
    return (next.isEmpty() ? page.isTruncated() : next.equals(request.continuationToken()))
        || !page.commonPrefixes().isEmpty()
        || requireNonNullElse(page.keyCount(), 0) > page.contents().size();
  }
}
