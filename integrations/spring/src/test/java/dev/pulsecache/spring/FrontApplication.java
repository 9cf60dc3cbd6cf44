package dev.pulsecache.spring;

import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cloud.openfeign.EnableFeignClients;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.web.service.registry.ImportHttpServices;

@Configuration(proxyBeanMethods = false)
@EnableAutoConfiguration
@EnableCaching
@EnableFeignClients(clients = CallController.FeignBack.class)
@ImportHttpServices(group = "back", types = CallController.HttpBack.class)
@Import({
  UnlistedInputTest.RuleCallerController.class,
  TestSecurityConfiguration.class,
  FallbackController.class,
  CallController.class,
  CallController.CachingClient.class,
  CallerCacheTest.RelayController.class
})
class FrontApplication {
  @Bean
  ConcurrentMapCacheManager cacheManager() {
    return new ConcurrentMapCacheManager();
  }
}
