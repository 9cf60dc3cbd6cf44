package dev.pulsecache.spring;

import java.util.stream.Stream;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.security.config.Customizer;
import org.springframework.security.config.annotation.method.configuration.EnableMethodSecurity;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.provisioning.InMemoryUserDetailsManager;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.transaction.annotation.Transactional;

@Configuration(proxyBeanMethods = false)
@EnableAutoConfiguration
@EnableMethodSecurity
@Import({
  TestController.class,
  OtherClientsController.class,
  OtherClientsController.Clients.class,
  TestApplication.PriceWriter.class
})
class TestApplication {
  @Bean
  SecurityFilterChain filterChain(HttpSecurity http) {
    return http.httpBasic(Customizer.withDefaults())
        .headers(headers -> headers.cacheControl(cacheControl -> cacheControl.disable()))
        .authorizeHttpRequests(
            requests ->
                requests.requestMatchers("/secured/**").authenticated().anyRequest().permitAll())
        .build();
  }

  @Bean
  InMemoryUserDetailsManager users() {
    return new InMemoryUserDetailsManager(
        Stream.of("ada", "bob", "eve")
            .map(name -> User.withUsername(name).password("{noop}test").build())
            .toList());
  }

  static class PriceWriter {
    private final JdbcClient jdbc;

    PriceWriter(JdbcClient jdbc) {
      this.jdbc = jdbc;
    }

    @Transactional
    void setPrice(int cents, Runnable beforeCommit) {
      jdbc.sql("UPDATE prices SET cents = ?").param(cents).update();
      beforeCommit.run();
    }
  }
}
