package dev.pulsecache.springshop;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cloud.openfeign.EnableFeignClients;

/** Runs the service that the active profile names. */
@SpringBootApplication(proxyBeanMethods = false)
@EnableFeignClients
public final class ShopApplication {
  private ShopApplication() {}

  public static void main(String[] arguments) {
    SpringApplication.run(ShopApplication.class, arguments);
  }
}
