package dev.pulsecache.springshop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.security.authentication.AuthenticationManager;
import org.springframework.security.authentication.BadCredentialsException;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.config.http.SessionCreationPolicy;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.security.web.authentication.AnonymousAuthenticationFilter;
import org.springframework.security.web.authentication.preauth.PreAuthenticatedAuthenticationToken;
import org.springframework.security.web.authentication.preauth.RequestHeaderAuthenticationFilter;
import org.springframework.security.web.context.RequestAttributeSecurityContextRepository;

/** Offers are public. Every other request needs the bearer token of a service or of the admin. */
@Configuration(proxyBeanMethods = false)
class SecurityConfiguration {
  @Bean
  AuthenticationManager tokenManager(
      @Value("${shop.service-token}") String serviceToken,
      @Value("${shop.admin-token}") String adminToken) {
    return request -> {
      byte[] header = request.getName().getBytes(UTF_8);
      if (Stream.of(serviceToken, adminToken)
          .noneMatch(token -> MessageDigest.isEqual(header, ("Bearer " + token).getBytes(UTF_8)))) {
        throw new BadCredentialsException("the Authorization header has an unknown token");
      }
      return new PreAuthenticatedAuthenticationToken("trusted", null, List.of());
    };
  }

  @Bean
  SecurityFilterChain filterChain(HttpSecurity http, AuthenticationManager tokenManager) {
    var filter = new RequestHeaderAuthenticationFilter();
    filter.setPrincipalRequestHeader(HttpHeaders.AUTHORIZATION);
    filter.setExceptionIfHeaderMissing(false);
    filter.setAuthenticationManager(tokenManager);
    filter.setSecurityContextRepository(new RequestAttributeSecurityContextRepository());
    return http.csrf(csrf -> csrf.disable())
        .sessionManagement(
            session -> session.sessionCreationPolicy(SessionCreationPolicy.STATELESS))
        .addFilterBefore(filter, AnonymousAuthenticationFilter.class)
        .authorizeHttpRequests(
            requests ->
                requests
                    .requestMatchers(HttpMethod.GET, "/offers/*", "/error")
                    .permitAll()
                    .anyRequest()
                    .authenticated())
        .build();
  }
}
