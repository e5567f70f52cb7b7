package org.branchgraph.backup;

import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Has a request repeated whose reply ended within its headers. The JDK takes that for a whole reply
 * without a body, which would pass for an empty listing or object.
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
    }
  }
}
