package io.sunlog.server.security;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The origins of the web pages that may use the HTTP API: the setting {@code cors_origins}. */
public record CorsOrigins(Set<String> origins) {
  public static final String KEY = "cors_origins";
  public static final CorsOrigins NONE = new CorsOrigins(Set.of());

  /** The form in which a browser sends an origin. It has nothing that a header must escape. */
  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9._-]{1,253}|\\[[0-9a-f:.]{2,45}])(:[0-9]{1,5})?");

  private static final Pattern DEFAULT_PORT = Pattern.compile("http://.*:80|https://.*:443");

  /** Throws {@link IllegalArgumentException} unless {@code text} is a list of origins, or blank. */
  public static CorsOrigins parseOrigins(String text) {
    List<String> origins = Splitter.on(',').trimResults().omitEmptyStrings().splitToList(text);
    for (String origin : origins) {
      if (!ORIGIN.matcher(origin).matches() || DEFAULT_PORT.matcher(origin).matches()) {
        throw new IllegalArgumentException(
            KEY
                + " must list origins such as https://shop.example.org, in lower case and without a"
                + " path or a default port, but has "
                + io.sunlog.inventory.Limits.quoteText(origin));
      }
    }
    return new CorsOrigins(Set.copyOf(origins));
  }

  public boolean allowsOrigin(@Nullable String origin) {
    return origin != null && origins.contains(origin);
  }
}
